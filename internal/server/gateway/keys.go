package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/server/node"
)

var keysStale = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "freezeframe_keys_stale",
	Help: "1 while the keys in force are not those of the keys file, so that a removed key may still work.",
})

// staleKeys says why a key that was removed from the file may still work here, if one may.
func (f *gateway) staleKeys() string {
	if err := f.api.Keys.Stale(); err != nil {
		return fmt.Sprintf("it cannot reload its keys, so removed ones still work: %v", err)
	}
	if !slices.Equal(f.api.Keys.ClusterSecrets(), f.secrets) {
		return "its cluster keys have changed, and the old ones hold until it is restarted"
	}
	return ""
}

// watchKeys shows that in the metrics and in the cluster's status, until ctx ends.
func (f *gateway) watchKeys(ctx context.Context, member *node.Node, name string) {
	for last := ""; sleep.For(ctx, time.Second); {
		warning := f.staleKeys()
		keysStale.Set(map[bool]float64{true: 1}[warning != ""])
		if warning != "" || last != "" {
			member.Warn(ctx, name, warning)
		}
		last = warning
	}
}
