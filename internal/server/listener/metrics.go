package listener

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	openConnections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "freezeframe_edge_connections", Help: "Open connections to the public port, of any kind.",
	})
	openStreams = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "freezeframe_edge_streams", Help: "Open WebSocket connections.",
	})
	openSessions = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "freezeframe_edge_sessions", Help: "Sessions with an open channel on a WebSocket.",
	})
	refusedConnections = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_edge_refused_connections_total", Help: "Connections that were refused before they became a WebSocket, by reason.",
	}, []string{"code"})
	refusedSessions = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_edge_refusals_total", Help: "Refusals sent on WebSockets, by error code.",
	}, []string{"code"})
)
