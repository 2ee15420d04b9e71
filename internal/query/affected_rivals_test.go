package query_test

import (
	"math"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// While a provider fails, a speaker on it has an uplink fault of their own, with its own incident.
func TestAProvidersListLeavesOutWhatIsAnotherIncidents(t *testing.T) {
	t.Parallel()
	sc := orPanic(scenario.Select("provider"))[0].Build(71, scenario.Options{})
	rooms := recordingOf(sc)
	service, all := rooms.LinkingService(), orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	provider := all[slices.IndexFunc(all, func(i incident.Incident) bool { return i.Side == verdict.Cohort })]
	listed := map[[2]string]int64{}
	for _, room := range orPanic(service.Affected(t.Context(), &provider)).Rooms {
		for _, p := range room.People {
			listed[[2]string{room.Room, p.Participant}] = p.LostMs
		}
	}
	checked := 0
	for _, room := range sc.Rooms() {
		if !slices.ContainsFunc(all, func(i incident.Incident) bool { return i.Room == room.Room.ID && i.Span().Overlaps(provider.Span()) }) {
			continue
		}
		for _, p := range room.People {
			v := orPanic(service.Verdict(t.Context(), room.Room.ID, p.Participant, during(room.Open.From, room.Open.To), query.Options{}))
			if provider.Has(&p.Session) || v.Side != verdict.Sender || v.Incident == "" || len(v.OtherEpisodes) > 0 {
				continue
			}
			if checked++; listed[[2]string{room.Room.ID, p.Participant}] > 2000 {
				t.Errorf("%s is told only %q, and is in the provider's list", p.Participant, v.Sentence)
			}
		}
	}
	if checked == 0 {
		t.Error("nobody on another network lost such a speaker")
	}
}
