package scenario

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

func kind(t *testing.T, name string) Kind {
	t.Helper()
	kinds, err := Select(name)
	if err != nil {
		t.Fatal(err)
	}
	return kinds[0]
}

func TestOtherRoomsDecideWhatACallCannot(t *testing.T) {
	alone, together := 0, 0
	for seed := range uint64(4) {
		for _, s := range kind(t, "shared-blip").Build(seed, Options{OldClients: true}).Rooms() {
			s.Room.Neighbours = nil
			for _, c := range s.Cases {
				answer, _ := truth.Of(s.Room, s.SessionsOf(c.Ticket.Participant), world.Span{From: c.Ticket.From, To: c.Ticket.To})
				if !answer.Decidable {
					alone++
				}
				if !c.Truth.Decidable {
					together++
				}
			}
		}
	}
	if alone < 20 || together > alone/5 {
		t.Errorf("%d tickets are undecidable room by room, and %d with the other rooms", alone, together)
	}
}

// A stopped relay and a sender's dead uplink look alike to viewers, but for what they hear of the relay itself.
func TestOnlyAStoppedRelayGoesUnheard(t *testing.T) {
	for name, stopped := range map[string]bool{"sfu-stop": true, "uplink-blackout": false} {
		seen := 0
		for seed := range uint64(20) {
			s := kind(t, name).Build(seed, Options{Size: MinSize})
			f := s.Faults[0]
			for _, p := range s.People {
				if !p.Current || len(p.Tracks) > 0 || p.Relay != s.Room.Stage[0].Relay || f.Length() < 8000 {
					continue
				}
				seen++
				var responses int64
				var last report.Report
				for r, d := range s.Reports(p) {
					if d.End > f.From+1100 && d.End < f.To {
						responses, last = responses+r.Responses.Int(), *r
					}
				}
				if (responses == 0) != stopped || (last.UnheardMs.Int() > 5000) != stopped || (last.Connection > report.Connected) != stopped {
					t.Fatalf("%s, %s: %d responses, and in the end %v, unheard for %v ms", s.Room.ID, p.ID, responses, last.Connection, last.UnheardMs)
				}
			}
		}
		if seen == 0 {
			t.Errorf("%s: no viewer was looked at", name)
		}
	}
}
