package query_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// A gathering is a room in which nothing fails. Hal and Anna reload, use second devices and background tabs, and Hal mutes. Bob only watches.
const gatheringSeconds = 240

// visit is one session of a gathering. All times are in seconds.
type visit struct {
	who      string
	from, to int64
	// crashes says that it sends no last report, and encoder that it sends none at all.
	crashes, encoder, background bool
	// mic says that it has a microphone, which is muted in the seconds from mutes up to unmutes.
	mic            bool
	mutes, unmutes int64
}

func (v *visit) there(second int64) bool { return v.from <= second && second < v.to }
func (v *visit) muted(second int64) bool { return v.mutes <= second && second < v.unmutes }
func (v *visit) track() string           { return fmt.Sprint("mic-", v.from, "-", v.to) }

type gathering []visit

func drawGathering(dice *rand.Rand) (g gathering) {
	oneIn := func(n int) bool { return dice.IntN(n) == 0 }
	for _, who := range []string{"Hal", "Anna"} {
		stays := []visit{{to: gatheringSeconds}}
		if oneIn(2) {
			leaves := 30 + dice.Int64N(60)
			stays = []visit{{to: leaves, crashes: oneIn(3)}, {from: leaves + 2 + dice.Int64N(40), to: gatheringSeconds}}
		}
		if oneIn(2) {
			from := 1 + dice.Int64N(100)
			stays = append(stays, visit{from: from, to: min(from+20+dice.Int64N(200), gatheringSeconds), encoder: who == "Hal" && oneIn(2)})
		}
		for _, v := range stays {
			v.who, v.mic, v.background = who, who == "Hal" && !oneIn(5), who == "Anna" && !v.crashes && oneIn(4)
			if !v.encoder && !oneIn(3) {
				v.mutes = dice.Int64N(120) - 20
				v.unmutes = v.mutes + dice.Int64N(250)
			}
			g = append(g, v)
		}
	}
	return append(g, visit{who: "Bob", to: gatheringSeconds})
}

func (g gathering) present(who string, second int64) bool {
	return slices.ContainsFunc(g, func(v visit) bool { return v.who == who && v.there(second) })
}

func (g gathering) audible(second int64) bool {
	return slices.ContainsFunc(g, func(v visit) bool { return v.mic && v.there(second) && !v.muted(second) })
}

// report is a visit's on some seconds. A muted microphone still sends its silence, as a browser's does.
func (g gathering) report(v *visit, seq, from, to int64) report.Report {
	r, zero := healthy(report.Viewer, to-1), report.N(0)
	r.Seq, r.Dur, r.Hidden, r.Last, r.Received = seq, report.N((to-from)*1000), report.FlagIf(v.background), report.FlagIf(to == v.to && !v.crashes), nil
	if v.mic {
		r.Sent = []report.Sent{{Track: v.track(), Kind: report.Audio, Packets: report.N(50), Lost: zero, Muted: report.FlagIf(v.muted(from))}}
	}
	for _, sender := range g {
		if overlap := min(to, sender.to) - max(from, sender.from); sender.who == "Hal" && v.who != "Hal" && overlap > 0 {
			r.Received = append(r.Received, report.Received{Track: "cam-" + sender.track(), From: "Hal", Kind: report.Video, Packets: report.N(90 * overlap), Lost: zero})
			if sender.mic {
				r.Received = append(r.Received, report.Received{Track: sender.track(), From: "Hal", Kind: report.Audio, Packets: report.N(50 * overlap), Lost: zero, ConcealedMs: zero})
			}
		}
	}
	return r
}

func (g gathering) rooms() *offline.Rooms {
	rooms := offline.New(offline.Options{LaneSize: 2})
	for i, v := range g {
		s := report.Session{ID: fmt.Sprint("s", i), Participant: v.who, Name: v.who, Role: report.Viewer, JoinedAt: at(v.from), LeftAt: at(v.to)}
		if v.who == "Hal" {
			s.Role = report.Host
		}
		if v.encoder {
			s.Measured = report.False
		}
		orPanic(0, rooms.AddSession("1", &s))
		every := int64(1)
		if v.background {
			every = 60
		}
		for seq, from := int64(0), v.from; from < v.to && !v.encoder; seq, from = seq+1, from+every {
			orPanic(0, rooms.AddReport("1", s.ID, new(g.report(&v, seq, from, min(from+every, v.to)))))
		}
	}
	return rooms
}

// holds reports whether an observation on somebody is true of one of its seconds.
func (g gathering) holds(kind verdict.ObservationKind, who string, second int64) bool {
	switch kind {
	case verdict.Muted, verdict.NotSending:
		return g.present("Hal", second) && !g.audible(second)
	case verdict.SenderAbsent:
		return !g.present("Hal", second)
	case verdict.Rejoined:
		return !g.present(who, second)
	}
	return false
}

var secondsInWords = regexp.MustCompile(`(\d+) s\b`)

func TestEveryObservationIsTrueOfItsPersonOverAllTheirSessions(t *testing.T) {
	t.Parallel()
	seen := map[verdict.ObservationKind]int{}
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 74))
		g := drawGathering(dice)
		service, first, end := g.rooms().Service(), 5+dice.Int64N(20), 100+dice.Int64N(60)
		for _, ticket := range [][2]string{{"Hal", ""}, {"Hal", "not-heard"}, {"Anna", ""}, {"Anna", "no-sound"}, {"Anna", "dropped"}, {"Bob", "no-sound"}} {
			who := ticket[0]
			v := orPanic(service.Verdict(t.Context(), "1", who, clock.Span{From: at(first), To: at(end)}, query.Options{Complaints: verdict.ComplaintList(ticket[1])}))
			for _, o := range v.Observations {
				if o.Kind == verdict.NoReports || o.Kind == verdict.Meanwhile {
					continue // they tell of what is not known
				}
				seen[o.Kind]++
				var trueSeconds int64
				for second := (o.Start - start + 500) / 1000; at(second)+500 < o.End; second++ {
					if g.holds(o.Kind, who, second) {
						trueSeconds++
					}
				}
				// Only the times away of somebody who rejoined have others between them.
				said := (o.End - o.Start + 500) / 1000
				if words := secondsInWords.FindStringSubmatch(o.Sentence); words != nil {
					said = orPanic(strconv.ParseInt(words[1], 10, 64))
				}
				if handOver := o.Kind == verdict.Rejoined && said == 1; said != trueSeconds && !handOver {
					t.Errorf("seed %d, %q: %q from %d s is true of %d s in %+v", seed, ticket, o.Sentence, (o.Start-start)/1000, trueSeconds, g)
				}
			}
			if mute := g.longestMute(first, end); ticket[1] == "no-sound" && who == "Bob" && mute >= 12 && !slices.ContainsFunc(v.Observations, explainsSilence) {
				t.Errorf("seed %d: Bob is not told that Hal was muted for %d s in %+v", seed, mute, g)
			}
		}
	}
	for _, kind := range []verdict.ObservationKind{verdict.Muted, verdict.NotSending, verdict.SenderAbsent, verdict.Rejoined} {
		if seen[kind] < 10 {
			t.Errorf("%s was observed only %d times", kind, seen[kind])
		}
	}
}

func explainsSilence(o verdict.Observation) bool {
	return o.Kind == verdict.Muted || o.Kind == verdict.NotSending || o.Kind == verdict.SenderAbsent
}

// longestMute returns the most seconds in a row in which Hal had a microphone, and none that was on.
func (g gathering) longestMute(first, end int64) (longest int64) {
	for second, run := first, int64(0); second < end; second++ {
		run++
		if g.audible(second) || !slices.ContainsFunc(g, func(v visit) bool { return v.mic && v.there(second) }) {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}
