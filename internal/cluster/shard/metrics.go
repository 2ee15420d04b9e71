package shard

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	reportsApplied = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_reports_applied_total", Help: "Distinct reports that this node's replicas have stored.",
	})
	reportsLate = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_reports_late_total", Help: "Reports that this node's replicas stored behind the watermark.",
	})
	watermarkLag = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_watermark_lag_seconds", Help: "How far the slowest active lane's watermark was behind the clock at the last seal.",
	}, []string{"shard"})
	lanesHeld = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_lanes_in_memory", Help: "Lanes that a replica held in memory at the last seal.",
	}, []string{"shard"})
	historyBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_history_bytes", Help: "Disk that a replica's history takes.",
	}, []string{"shard"})
	reportsSealed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_reports_sealed_total", Help: "Reports that this node's replicas have moved to history since it started.",
	})
	reportsFetched = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_reports_borrowed_total", Help: "Reports whose blocks this node's replicas took from their shard's leader, and did not code.",
	})
	sealSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "freezeframe_seal_seconds", Help: "Time to move one replica's recent reports to history.",
	})
	cutSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "freezeframe_seal_pause_seconds", Help: "Time for which the start of a seal holds up its shard's log, and so its tickets.",
	})
	sealFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_seal_failures_total", Help: "Attempts to write history that failed, as on a full disk.",
	})
)

func (s *Shard) label() string { return strconv.Itoa(int(s.id)) }

func (s *Shard) forgetMetrics() {
	for _, gauge := range append([]*prometheus.GaugeVec{watermarkLag, lanesHeld, historyBytes}, archiveGauges...) {
		gauge.DeleteLabelValues(s.label())
	}
}
