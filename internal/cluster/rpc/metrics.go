package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var received = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "freezeframe_peer_calls_total", Help: "Calls and messages that this node has got from other processes, by method.",
}, []string{"method"})

// countCall passes over the frames that have no method, and any whose method is no text.
func countCall(f frame) {
	if f.method == "" {
		return
	}
	if counter, err := received.GetMetricWithLabelValues(f.method); err == nil {
		counter.Inc()
	}
}
