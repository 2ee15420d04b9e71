package monitor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

const (
	// mostSeries is how many relays have series. Clients name relays, so their number needs a bound.
	mostSeries = 2000
	// seriesLife is how long a relay keeps them after its last report, so that one that has died is still seen.
	seriesLife = 15 * time.Minute
)

var (
	relayRooms = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_relay_rooms", Help: "Rooms whose viewers reported on the relay in a recent second.",
	}, []string{"relay"})
	relayRoomsHit = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_relay_rooms_hit", Help: "Those in which half of them or more lost media, or got none.",
	}, []string{"relay"})
	relaySessions = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_relay_sessions", Help: "Viewers who reported on the relay in that second.",
	}, []string{"relay"})
	relaySessionsHit = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_relay_sessions_hit", Help: "Those who lost half of their tracks or more.",
	}, []string{"relay"})
	relayOpen = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_relay_incident_open", Help: "1 while an incident blames the relay.",
	}, []string{"relay"})
	relayIncidents = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_relay_incidents_total", Help: "Incidents that blame the relay, found by this node.",
	}, []string{"relay"})
	judgements = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_incident_judgements_total", Help: "Searches of half a minute of a room or a relay for incidents.",
	}, []string{"outcome"})
	posts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_webhook_posts_total", Help: "Attempts to tell the webhook of an event.",
	}, []string{"outcome"})
	eventsWaiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "freezeframe_webhook_events_waiting", Help: "Events that the webhook has not taken yet, as far as they have been listed.",
	})

	byRelay = []*prometheus.MetricVec{
		relayRooms.MetricVec, relayRoomsHit.MetricVec, relaySessions.MetricVec, relaySessionsHit.MetricVec, relayOpen.MetricVec, relayIncidents.MetricVec,
	}
)

// series is the relays that have series, and when each was last in use. Only the node on duty has any.
type series struct{ used map[string]time.Time }

func newSeries() *series {
	for _, outcome := range []string{"delivered", "failed", "given_up"} {
		posts.WithLabelValues(outcome)
	}
	judgements.WithLabelValues("given_up")
	return &series{used: map[string]time.Time{}}
}

func (s *series) show(relays map[string][]relayvote.Result, open map[string]bool) {
	worst, now := map[string]relayvote.Result{}, time.Now()
	for name, results := range relays {
		worst[name] = relayvote.Worst(results)
	}
	for _, name := range slices.SortedFunc(maps.Keys(worst), func(a, b string) int { return worst[b].Rooms - worst[a].Rooms }) {
		// One client alone cannot make a series.
		if _, known := s.used[name]; known || worst[name].Compared >= incident.LeastHit && len(s.used) < mostSeries {
			s.used[name] = now
		}
	}
	for name, used := range s.used {
		if now.Sub(used) > seriesLife && !open[name] {
			s.drop(name)
			continue
		}
		r, lasts := worst[name], 0
		if open[name] {
			lasts = 1
		}
		for gauge, value := range map[*prometheus.GaugeVec]int{relayRooms: r.Rooms, relayRoomsHit: r.RoomsHit, relaySessions: r.Compared, relaySessionsHit: r.Affected, relayOpen: lasts} {
			gauge.WithLabelValues(name).Set(float64(value))
		}
		relayIncidents.WithLabelValues(name) // at 0, so that the first incident is an increase
	}
}

// count counts the incidents that a case did not have before.
func (s *series) count(before, now *result) {
	for _, i := range now.Incidents {
		known := slices.ContainsFunc(cmp.Or(before, new(result)).Incidents, func(old incident.Incident) bool { return old.ID == i.ID })
		if _, shown := s.used[i.Culprit]; shown && !known && i.Side == verdict.Relay {
			relayIncidents.WithLabelValues(i.Culprit).Inc()
		}
	}
}

func (s *series) drop(name string) {
	for _, vector := range byRelay {
		vector.DeleteLabelValues(name)
	}
	delete(s.used, name)
}

func (s *series) close() {
	for name := range s.used {
		s.drop(name)
	}
	eventsWaiting.Set(0)
}
