package world

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/report"
)

// The tests here follow the numbered surprises of testdata/captures/README.md.

const (
	opens   = 1_799_000_000_000
	faultAt = opens + 20_000
)

// rig is a host and two viewers, set up like the captures.
type rig struct {
	room                Room
	host, viewer, other *Person
}

func newRig() *rig {
	person := func(id string) *Person {
		return NewPerson(dice.Key(7).Named(id), report.Session{ID: id, Participant: id, JoinedAt: opens}, "r1", opens+80_000)
	}
	r := &rig{host: person("host"), viewer: person("viewer"), other: person("other")}
	r.host.Publish(report.Audio, 50, 33).DTX = true
	r.host.Publish(report.Video, 30, 600)
	r.room = Room{Software: Captured, Stage: []*Person{r.host}}
	return r
}

func forSeconds(n int64) Span { return Span{faultAt, faultAt + n*1000} }

func (r *rig) with(site Site, effect Effect, seconds, permille int64) *rig {
	f := &Fault{Site: site, Effect: effect, Span: forSeconds(seconds), Key: 3, Permille: permille, Who: []*Person{r.host}}
	if site == Downlink {
		f.Who[0] = r.viewer
	}
	if effect == Cap {
		f.Queue = 900
	}
	r.room.Inject(f)
	return r
}

// gauge reads one number of a report.
type gauge func(*report.Report) report.Num

var (
	audioPackets   gauge = func(r *report.Report) report.Num { return r.Received[0].Packets }
	audioLost      gauge = func(r *report.Report) report.Num { return r.Received[0].Lost }
	concealed      gauge = func(r *report.Report) report.Num { return r.Received[0].ConcealedMs }
	silent         gauge = func(r *report.Report) report.Num { return r.Received[0].SilentConcealedMs }
	videoPackets   gauge = func(r *report.Report) report.Num { return r.Received[1].Packets }
	videoLost      gauge = func(r *report.Report) report.Num { return r.Received[1].Lost }
	framesReceived gauge = func(r *report.Report) report.Num { return r.Received[1].FramesReceived }
	framesDecoded  gauge = func(r *report.Report) report.Num { return r.Received[1].FramesDecoded }
	freezes        gauge = func(r *report.Report) report.Num { return r.Received[1].Freezes }
	freezeMs       gauge = func(r *report.Report) report.Num { return r.Received[1].FreezeMs }
	jitter         gauge = func(r *report.Report) report.Num { return r.Received[0].Jitter }
	rtt            gauge = func(r *report.Report) report.Num { return r.RTT }
	uplinkKbps     gauge = func(r *report.Report) report.Num { return r.UplinkKbps }
	sentAudio      gauge = func(r *report.Report) report.Num { return r.Sent[0].Packets }
	sentAudioLost  gauge = func(r *report.Report) report.Num { return r.Sent[0].Lost }
	sentKbps       gauge = func(r *report.Report) report.Num { return r.Sent[1].Kbps }
	limited        gauge = func(r *report.Report) report.Num { return report.N(int(r.Sent[1].Limited - report.LimitNone)) }
	muted          gauge = func(r *report.Report) report.Num { return report.N(int(r.Sent[1].Muted / report.True)) }
)

// read returns the gauge for each second from first to last, counted from the fault's start.
func (r *rig) read(p *Person, g gauge, first, last int64) (values []int64) {
	var rep report.Report
	for s := r.room.Stream(p); ; {
		d, ok := s.Next(&rep)
		if !ok {
			return values
		}
		if second := (d.End-opens)/1000 - 21; first <= second && second <= last {
			values = append(values, g(&rep).Int())
		}
	}
}

func sum(values []int64) (total []int64) {
	total = make([]int64, 1)
	for _, v := range values {
		total[0] += v
	}
	return total
}

func peak(values []int64) []int64 { return []int64{slices.Max(values)} }

func expect(t *testing.T, what string, values []int64, low, high int64) {
	t.Helper()
	if slices.Min(values) < low || slices.Max(values) > high {
		t.Errorf("%s: got %v, want %d to %d", what, values, low, high)
	}
}

func TestHealthyNoiseIsLikeTheCaptures(t *testing.T) {
	r := newRig()
	expect(t, "audio packets", r.read(r.viewer, audioPackets, -15, 50), 49, 51)
	expect(t, "video packets", r.read(r.viewer, videoPackets, -15, 50), 66, 84)
	expect(t, "frames", r.read(r.viewer, framesDecoded, -15, 50), 29, 31)
	expect(t, "jitter", r.read(r.viewer, jitter, -15, 50), 0, 2)
	expect(t, "freezes", r.read(r.viewer, freezes, -20, 60), 0, 0)
	expect(t, "a viewer's uplink", r.read(r.viewer, uplinkKbps, -15, 50), 1, 5)
}

func TestSurprise1OutageIsARowOfZeros(t *testing.T) {
	r := newRig().with(Downlink, Blackout, 11, 0)
	for _, g := range []gauge{audioPackets, videoPackets, framesDecoded, audioLost, videoLost, freezeMs, concealed} {
		expect(t, "a count", r.read(r.viewer, g, 1, 9), 0, 0)
	}
	if stuck := slices.Compact(r.read(r.viewer, rtt, 0, 10)); len(stuck) != 1 {
		t.Errorf("rtt moves: %v", stuck)
	}
}

func TestSurprise2ConcealmentFadesToSilence(t *testing.T) {
	r := newRig().with(Uplink, Blackout, 12, 0)
	expect(t, "concealed", sum(r.read(r.viewer, concealed, 0, 12)), 100, 520)
	expect(t, "silent", sum(r.read(r.viewer, silent, 0, 12)), 11_400, 11_900)

	r = newRig()
	r.host.Spells = []Spell{{Muted, forSeconds(12), r.host.Tracks[0]}}
	expect(t, "packets while muted", r.read(r.viewer, audioPackets, 1, 10), 1, 7)
	expect(t, "silent while muted", r.read(r.viewer, silent, 0, 14), 0, 0)
}

func TestSurprise3AudioLostSkipsBlackouts(t *testing.T) {
	r := newRig().with(Uplink, Blackout, 12, 0)
	expect(t, "audio lost", r.read(r.viewer, audioLost, 0, 30), 0, 0)
	expect(t, "video lost", sum(r.read(r.viewer, videoLost, 12, 13)), 200, 400)
}

func TestSurprise4SenderLearnsOfItsBlackoutAfterwards(t *testing.T) {
	r := newRig().with(Uplink, Blackout, 12, 0)
	expect(t, "packets sent", r.read(r.host, sentAudio, 0, 11), 49, 51)
	expect(t, "lost meanwhile", r.read(r.host, sentAudioLost, 0, 11), 0, 0)
	expect(t, "the lump", peak(r.read(r.host, sentAudioLost, 12, 13)), 595, 605)
	expect(t, "uplink_kbps", r.read(r.host, uplinkKbps, 8, 10), 0, 0)
}

func TestSurprise5FreezeIsBookedWhenItEnds(t *testing.T) {
	r := newRig().with(Uplink, Blackout, 12, 0)
	expect(t, "freezes meanwhile", r.read(r.viewer, freezes, 0, 11), 0, 0)
	expect(t, "the one freeze", peak(r.read(r.viewer, freezeMs, 12, 15)), 12_000, 15_100)

	r = newRig().with(Downlink, Loss, 12, 450)
	expect(t, "freezes under loss", sum(r.read(r.viewer, freezes, 0, 12)), 12, 30)
	expect(t, "their length", peak(r.read(r.viewer, freezeMs, 0, 12)), 300, 1300)
}

func TestSurprise6VideoLostIsNotDamage(t *testing.T) {
	r := newRig().with(Downlink, Loss, 12, 450)
	expect(t, "video packets", r.read(r.viewer, videoPackets, 1, 10), 66, 84)
	expect(t, "video lost", sum(r.read(r.viewer, videoLost, 1, 10)), 280, 450)
	expect(t, "audio lost", sum(r.read(r.viewer, audioLost, 1, 10)), 190, 260)

	r = newRig().with(Uplink, Loss, 15, 20)
	expect(t, "freezes under light loss", r.read(r.viewer, freezes, 0, 20), 0, 0)
	expect(t, "repaired loss", sum(r.read(r.viewer, videoLost, 0, 20)), 0, 0)
	if lost := r.read(r.viewer, videoLost, 0, 20); slices.Min(lost) >= 0 {
		t.Errorf("lost is never negative: %v", lost)
	}
}

func TestSurprise7MoreFramesAreDecodedThanReceived(t *testing.T) {
	r := newRig().with(Downlink, Loss, 12, 450)
	expect(t, "received", sum(r.read(r.viewer, framesReceived, 1, 10)), 10, 90)
	expect(t, "decoded", sum(r.read(r.viewer, framesDecoded, 1, 10)), 180, 310)

	r = newRig().with(Downlink, Blackout, 11, 0)
	expect(t, "decoded after an outage", r.read(r.viewer, framesDecoded, 11, 11), 200, 400)
}

func TestSurprise8LimitedIsAPoorWitness(t *testing.T) {
	r := newRig().with(Uplink, Cap, 15, 120)
	expect(t, "limited at a low resolution", r.read(r.host, limited, 0, 40), 0, 0)

	r.host.Faults[0].Adapts = 6500
	expect(t, "limited while frozen", r.read(r.host, limited, 0, 5), 0, 0)
	expect(t, "limited afterwards", r.read(r.host, limited, 7, 37), 1, 1)
	expect(t, "frames under the cap", r.read(r.viewer, framesDecoded, 9, 14), 29, 31)
}

func TestSurprise9BitrateMisleads(t *testing.T) {
	r := newRig().with(Uplink, Loss, 12, 450)
	expect(t, "uplink as loss starts", r.read(r.host, uplinkKbps, 0, 1), 850, 1100)

	r = newRig()
	r.host.Spells = []Spell{{Muted, forSeconds(12), r.host.Tracks[1]}}
	expect(t, "kbps while muted", r.read(r.host, sentKbps, 1, 10), 8, 18)

	r = newRig().with(Downlink, Blackout, 3, 0)
	r.viewer.Faults[0].Who, r.host.Faults, r.viewer.Faults = []*Person{r.host}, r.viewer.Faults, nil
	expect(t, "kbps with no feedback", r.read(r.host, sentKbps, 2, 2), 200, 350)
	expect(t, "frames at a viewer", r.read(r.viewer, framesDecoded, 2, 2), 14, 16)
	expect(t, "freezes at a viewer", r.read(r.viewer, freezes, 0, 9), 0, 0)
	expect(t, "kbps 2 s after", r.read(r.host, sentKbps, 5, 5), 540, 660)

	r = newRig().with(Uplink, Cap, 14, 120)
	expect(t, "kbps 20 s after a cap", r.read(r.host, sentKbps, 34, 34), 50, 300)
}

func TestSurprise10AftershocksAreShared(t *testing.T) {
	r := newRig().with(Uplink, Cap, 14, 120)
	for _, p := range []*Person{r.viewer, r.other} {
		expect(t, "aftershocks", sum(r.read(p, freezes, 20, 45)), 2, 2)
		expect(t, "their length", peak(r.read(p, freezeMs, 20, 45)), 200, 300)
		expect(t, "lost", r.read(p, videoLost, 20, 45), 0, 0)
	}
	expect(t, "the sender's lost", r.read(r.host, sentAudioLost, 20, 45), 0, 0)
}

func TestSurprise11CameraOffIsBookedAsAFreeze(t *testing.T) {
	r := newRig()
	r.host.Spells = []Spell{{Off, forSeconds(11), r.host.Tracks[1]}}
	expect(t, "video packets", r.read(r.viewer, videoPackets, 1, 9), 0, 0)
	expect(t, "muted", r.read(r.host, muted, 0, 9), 1, 1)
	expect(t, "the freeze", r.read(r.viewer, freezeMs, 11, 11), 10_950, 11_100)
	expect(t, "muted by then", r.read(r.host, muted, 11, 11), 0, 0)
}

func TestSurprise12RoundTripIsSlowAndShowsOnlyQueues(t *testing.T) {
	r := newRig().with(Uplink, Cap, 14, 120)
	queued := r.read(r.host, rtt, 4, 13)
	expect(t, "rtt under a cap", queued, 900, 1050)
	expect(t, "refreshes in 10 s", []int64{int64(len(slices.Compact(queued)))}, 2, 5)

	r = newRig().with(Uplink, Loss, 12, 450)
	expect(t, "rtt under loss", r.read(r.host, rtt, 0, 14), r.host.RTT-1, r.host.RTT+1)
}

func TestExchangesBoundTheTrueOffset(t *testing.T) {
	for _, clock := range []Clock{{Offset: 2500}, {Offset: -900, Bloat: 3000}, {StepAt: faultAt, StepBy: -40_000, Bloat: -2000}} {
		r := newRig()
		r.viewer.Clock = clock
		var rep report.Report
		exchanges := 0
		for s := r.room.Stream(r.viewer); ; {
			d, ok := s.Next(&rep)
			if !ok {
				break
			}
			for _, e := range rep.Clock {
				exchanges++
				expect(t, "the true offset", []int64{d.End - rep.T}, e.Server-e.Received, e.Server-e.Sent)
				expect(t, "the exchange's age", []int64{rep.T - e.Received}, 0, 60_000)
			}
		}
		expect(t, "exchanges", []int64{int64(exchanges)}, 250, 320)
	}
}

func TestHarmMatchesWhatTheBrowserBooks(t *testing.T) {
	for _, r := range []*rig{newRig().with(Uplink, Blackout, 8, 0), newRig().with(Uplink, Loss, 8, 450), newRig().with(Downlink, Cap, 8, 200)} {
		var harm int64
		for _, lost := range r.room.Harm(slices.Concat(r.host.Faults, r.viewer.Faults)[0], r.host.Tracks[1], r.viewer) {
			harm += lost.Length()
		}
		expect(t, "freeze_ms", sum(r.read(r.viewer, freezeMs, 0, 50)), harm, harm*5/4)
	}
}

func BenchmarkReport(b *testing.B) {
	for name, r := range map[string]*rig{"calm": newRig(), "ticks": newRig().with(Downlink, Loss, 60, 10)} {
		b.Run(name, func(b *testing.B) {
			var rep report.Report
			for s := r.room.Stream(r.viewer); b.Loop(); {
				if _, ok := s.Next(&rep); !ok {
					s = r.room.Stream(r.viewer)
				}
			}
		})
	}
}
