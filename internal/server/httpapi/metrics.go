package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "freezeframe_http_request_seconds",
		Help:    "Time to answer or refuse a request, queueing included, but not a ticket's wait. The routes verdict, ask and ask_in_body are the tickets.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2, 5, 30},
	}, []string{"route"})
	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_http_refusals_total",
		Help: "Requests that were answered with an error, by its code. The code is caller_left if the client hung up first.",
	}, []string{"route", "code"})
	verdicts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_verdicts_total",
		Help: "Verdicts that this process gave.",
	}, []string{"side", "status"})
	admitted = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_http_admitted",
		Help: "Requests that are running or waiting for their turn.",
	}, []string{"work"})
)
