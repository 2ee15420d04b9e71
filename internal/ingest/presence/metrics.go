package presence

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var pauses = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "freezeframe_allowance_pauses_total", Help: "Ticks of shards led by this node in which the lateness allowance did not run, by reason.",
}, []string{"reason"})
