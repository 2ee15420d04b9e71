package ingest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/lib/apierr"
)

var (
	savedReports = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_ingest_saved_reports_total", Help: "New reports that came in through this process and were saved.",
	})
	duplicateReports = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_ingest_duplicate_reports_total", Help: "Reports that came in through this process and had been saved before.",
	})
	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_ingest_refusals_total", Help: "Requests and streams whose valid reports were refused, by error code.",
	}, []string{"code"})
	waits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_ingest_waits_total", Help: "Times that a stream's reports found their shard's queue full, and waited for room in place of a refusal.",
	})
	queuedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "freezeframe_ingest_queued_bytes", Help: "Bytes of reports that wait for a shard.",
	})
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_ingest_entry_bytes_total", Help: "Bytes of the log entries that this process had saved.",
	})
	heartbeats = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_ingest_heartbeats_total", Help: "Log entries with no reports, in which this process told a shard how it is doing.",
	})
	entrySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "freezeframe_ingest_entry_seconds", Help: "Time from proposing an entry of reports to its result.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
	})
)

func countRefusal(err error) error {
	refusals.WithLabelValues(string(apierr.From(err).Code)).Inc()
	return err
}
