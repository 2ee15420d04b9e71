package monitor

import (
	"cmp"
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
	judgements = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_incident_judgements_total", Help: "Searches of half a minute of a room or a relay for incidents, by outcome: judged, failed or given_up.",
	}, []string{"outcome"})
	posts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "freezeframe_webhook_posts_total", Help: "Attempts to tell the webhook of an event, by outcome: delivered, failed or given_up.",
	}, []string{"outcome"})
	eventsWaiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "freezeframe_webhook_events_waiting", Help: "Events that the webhook has not taken yet, as far as they have been listed.",
	})
)

// series is the relays that have series. Only the node on duty has any.
type series struct{ relays map[string]*relaySeries }

type relaySeries struct {
	used time.Time
	relayValues
}

func newSeries() *series {
	for _, outcome := range []string{"delivered", "failed", "given_up"} {
		posts.WithLabelValues(outcome)
	}
	judgements.WithLabelValues("given_up")
	return &series{relays: map[string]*relaySeries{}}
}

func (s *series) show(relays map[string][]relayvote.Result, open map[string]bool) {
	worst, now := make(map[string]relayvote.Result, len(relays)), time.Now()
	var fresh []string
	for name, results := range relays {
		r := relayvote.Worst(results)
		worst[name] = r
		if s.relays[name] != nil {
			s.relays[name].used = now
		} else if r.Compared >= incident.LeastHit && len(s.relays) < mostSeries { // one client alone cannot make a series
			fresh = append(fresh, name)
		}
	}
	slices.SortFunc(fresh, func(a, b string) int { return worst[b].Rooms - worst[a].Rooms })
	for _, name := range fresh[:min(len(fresh), mostSeries-len(s.relays))] {
		s.relays[name] = &relaySeries{used: now, relayValues: relayValues{label: labelOf(name)}}
	}
	values := make([]relayValues, 0, len(s.relays))
	for name, relay := range s.relays {
		if now.Sub(relay.used) > seriesLife && !open[name] {
			delete(s.relays, name)
			continue
		}
		relay.worst, relay.open = worst[name], 0
		if open[name] {
			relay.open = 1
		}
		values = append(values, relay.relayValues)
	}
	slices.SortFunc(values, func(a, b relayValues) int { return cmp.Compare(a.label, b.label) })
	shownRelays.Store(&values)
}

// count counts the incidents that a case did not have before. An alert pages on any rise.
func (s *series) count(before, now *result) {
	had := slices.Concat(now.known, cmp.Or(before, new(result)).Incidents)
	for _, i := range now.Incidents {
		known := slices.ContainsFunc(had, func(old incident.Incident) bool { return old.ID == i.ID })
		if relay := s.relays[i.Culprit]; relay != nil && !known && i.Side == verdict.Relay {
			relay.incidents++
		}
	}
}

func (s *series) close() {
	shownRelays.Store(nil)
	eventsWaiting.Set(0)
}
