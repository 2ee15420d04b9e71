package httpapi

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/freezeframe/internal/cluster/monitor"
)

// metricsHandler serves the default registry and then the relays' series. Those come only as text, which every scraper reads.
func metricsHandler() http.Handler {
	registered := promhttp.HandlerFor(prometheus.DefaultGatherer, promhttp.HandlerOpts{DisableCompression: true})
	return promhttp.InstrumentMetricHandler(prometheus.DefaultRegisterer, compressing(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		r.Header.Del("Accept")
		registered.ServeHTTP(w, r)
		_ = monitor.WriteRelayMetrics(w) // the scraper may have left
	})))
}
