package episode

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// mood is how one track fares for some reports.
type mood struct {
	left                             int
	packets, lost, frames, undecoded int
	damageMs, jitter                 int
	absent                           bool
}

func (m *mood) next(d *rand.Rand, kind report.Kind) {
	m.left--
	if m.left > 0 {
		return
	}
	*m = mood{left: 1 + d.IntN(70), packets: 50, frames: 30, jitter: 5}
	if d.IntN(2) == 0 {
		return
	}
	switch d.IntN(9) {
	case 0:
		m.packets, m.frames = 2+d.IntN(48), 5+d.IntN(25) // a smaller layer, or a pause, which may last
		return
	case 1:
		m.packets, m.frames = 0, 0
	case 2:
		m.lost = 1 + d.IntN(20)
	case 3:
		m.damageMs = d.IntN(900)
	case 4:
		m.undecoded = d.IntN(30)
	case 5:
		m.absent = true
	case 6:
		m.frames, m.jitter = 18, 200
	case 7:
		m.packets, m.frames = 100, 60
	case 8:
		m.packets, m.frames, m.damageMs = 2, 3, 500*int(one(kind == report.Audio))
	}
	m.left = 1 + d.IntN(5)
}

// randomCall returns a viewer's account of a sender's speech and picture, and the sender's own.
func randomCall(d *rand.Rand) (viewer, sender account.Account) {
	viewer.Session.Participant, sender.Session.Participant = "viewer", "sender"
	var moods [2]mood
	var voice mood
	counts, end := d.IntN(3) > 0, int64(1_000_000)
	for seq := range int64(300) {
		end += 990 + d.Int64N(20) - 3000*one(d.IntN(400) == 0)
		r := account.Placed{Report: report.Report{Seq: seq, Dur: report.N(1000), RTT: report.N(40)}, At: clock.Placement{End: end}}
		voice.next(d, report.Audio)
		own := r
		own.Sent = []report.Sent{{Track: "audio", Kind: report.Audio, Packets: report.N(voice.packets)}, {Track: "video", Kind: report.Video, Frames: report.N(voice.frames)}}
		if voice.absent {
			own.Sent[0].SourceFailed, own.Sent[1].Muted = report.True, report.True
		}
		for i, kind := range [...]report.Kind{report.Audio, report.Video} {
			m := &moods[i]
			m.next(d, kind)
			t := report.Received{Track: own.Sent[i].Track, From: "sender", Kind: kind, Packets: report.N(m.packets + m.packets*d.IntN(10)/100), Lost: report.N(m.lost), Jitter: report.N(m.jitter)}
			if kind == report.Video {
				t.FramesReceived, t.FramesDecoded = report.N(m.frames), report.N(max(0, m.frames-m.undecoded))
			}
			if counts && kind == report.Video {
				t.FreezeMs = report.N(m.damageMs)
			} else if counts {
				t.ConcealedMs = report.N(m.damageMs)
			}
			if !m.absent {
				r.Received = append(r.Received, t)
			}
		}
		sender.Reports = append(sender.Reports, own)
		if d.IntN(200) > 0 {
			viewer.Reports = append(viewer.Reports, r)
		}
	}
	return viewer, sender
}

func TestSkippingCalmSamplesChangesNothing(t *testing.T) {
	var all, skips int
	for seed := range uint64(300) {
		viewer, sender := randomCall(rand.New(rand.NewPCG(seed, 0)))
		from := sendersOf([]account.Account{sender})["sender"]
		if seed%4 == 0 {
			from = nil
		}
		thin, whole := viewingsOf(&viewer), readViewings(&viewer, len(viewer.Reports), nil)
		for _, v := range thin {
			all, skips = all+len(v.entries), skips+len(v.entries)-len(v.samples)
		}
		for _, step := range []struct {
			from           *Sender
			suspect, hints bool
		}{{nil, true, true}, {from, false, false}, {from, false, true}} {
			var found [2]reading
			for i, viewings := range [...][]*viewing{thin, whole} {
				for _, v := range viewings {
					v.measure(step.from, step.suspect, step.hints)
					v.findDoubt(step.from)
				}
				found[i] = readingOf(viewings)
			}
			if !reflect.DeepEqual(found[0], found[1]) {
				t.Fatalf("seed %d: skipping calm samples changes what is read", seed)
			}
		}
	}
	if 4*skips < all {
		t.Errorf("only %d of %d samples were skipped", skips, all)
	}
}

// reading is all that the rules take from some viewings.
type reading struct {
	samples    []sample
	booksPause []bool
	episodes   []Episode
}

func readingOf(viewings []*viewing) (r reading) {
	for _, v := range viewings {
		for _, b := range v.within(clock.Always) {
			told := *b
			told.calm, told.lastKept, told.sparse = false, false, b.sparse && b.lostMs > 0
			r.samples = append(r.samples, told)
		}
		r.booksPause = append(r.booksPause, v.booksPause)
	}
	for _, e := range episodesOf(viewings, clock.Always) {
		e.viewings = nil
		r.episodes = append(r.episodes, *e)
	}
	return r
}
