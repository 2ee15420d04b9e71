package gateway

import (
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/lane/watermark"
)

var identity = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "freezeframe_gateway_info", Help: "Always 1. The label is how the shards know this process's gateway, also after a restart.",
}, []string{"gateway"})

// announceID draws the id of this run of a gateway, and shows its label among the metrics.
func announceID(name string) uint64 {
	id := watermark.GatewayID(name, rand.Uint64()) //nolint:gosec // it only tells runs apart
	identity.WithLabelValues(watermark.GatewayLabel(id)).Set(1)
	return id
}
