package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

func (s *Server) changeSettings(w http.ResponseWriter, c *call) error {
	var given [3]int64
	for i, name := range []string{"lateness_ms", "retention_ms", "lane_size"} {
		if text := c.param(name); text != "" {
			// 43 bits of ms are 139 years, and fit a Duration.
			n, err := strconv.ParseInt(text, 10, 43)
			if err != nil || n < 1 {
				return apierr.New(apierr.Invalid, "%s must be a whole number above 0, and a time at most 139 years", name)
			}
			given[i], c.subject.Detail = n, c.subject.Detail+name+"="+text+" "
		}
	}
	if given == [3]int64{} {
		return apierr.New(apierr.Invalid, "give lateness_ms, retention_ms or lane_size")
	}
	change := placement.Change{Action: placement.Configure, DeleteOlder: c.param("delete_older") == "true", Settings: placement.Settings{
		Lateness: time.Duration(given[0]) * time.Millisecond, Retention: time.Duration(given[1]) * time.Millisecond, LaneSize: int(given[2]),
	}}
	return s.changeMap(w, c, change)
}
