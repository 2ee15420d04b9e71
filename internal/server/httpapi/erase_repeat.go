package httpapi

import (
	"context"
	"net/http"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/erasure"
)

// repeatErasures gives a node the audit logs for which it waits after a vouch, or the operator's word that they are lost.
func (s *Server) repeatErasures(w http.ResponseWriter, c *call) error {
	var body struct {
		Logs       *erasure.Statements `json:"logs"`
		Part       *erasure.Statements `json:"part"`
		NoErasures bool                `json:"no_erasures"`
	}
	release, err := s.rosters.decode(c.Request, maxBodyBytes, &body)
	defer release()
	if err != nil {
		return err
	}
	if hasLogs, hasPart := body.Logs != nil, body.Part != nil; hasLogs && hasPart || (hasLogs || hasPart) == body.NoErasures {
		return apierr.New(apierr.Invalid, "give one of logs, part and no_erasures")
	}
	if body.NoErasures {
		c.subject.Detail = "no_erasures"
	}
	ctx, cancel := context.WithTimeout(c.Context(), erasePersonWait)
	defer cancel()
	if body.Part != nil {
		err = s.Eraser.RepeatPart(ctx, body.Part)
	} else {
		err = s.Eraser.SettleVouches(ctx, body.Logs)
	}
	if err != nil {
		return err
	}
	return writeJSON(w, map[string]bool{"done": true})
}
