package grade

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// A sketch is a few rooms whose people lose packets exactly as a test says. It is much cruder than the simulator,
// which draws its own faults. All its times are seconds from its start.
type sketch struct {
	*rand.Rand
	seconds int
	rooms   [][]*extra
}

// An extra is one person in a sketch.
type extra struct {
	room, name, relay, network string
	sends                      []report.Kind
	up, down                   []lossBout
	joins                      int
	// From hiddenFrom on, if it is set, the tab is in the background, and reports that many seconds at a time.
	hiddenFrom, hiddenEvery int
	refused                 bool
	// edit changes what the client says of a stream in the report that starts at some time.
	edit func(got *report.Received, at float64)
}

type lossBout struct{ from, to, share float64 }

func lossDuring(bouts []lossBout, from, to float64) (share float64) {
	for _, b := range bouts {
		share += max(0, min(to, b.to)-max(from, b.from)) * b.share
	}
	return share / (to - from)
}

func sketchTime(seconds float64) int64 { return 1_799_300_000_000 + int64(1000*seconds) }

func newSketch(seed uint64, seconds int) *sketch {
	return &sketch{Rand: rand.New(rand.NewPCG(seed, 0)), seconds: seconds}
}

func (s *sketch) between(low, high float64) float64 { return low + (high-low)*s.Float64() }

// flaky returns a few seconds of heavy loss about every 18 s.
func (s *sketch) flaky() (bouts []lossBout) {
	for at := s.between(3, 15); at < float64(s.seconds-5); at += s.between(10, 26) {
		bouts = append(bouts, lossBout{at, at + s.between(2, 4), s.between(0.4, 0.8)})
	}
	return bouts
}

// seat adds people on assorted networks to a room, and returns them.
func (s *sketch) seat(room int, relay string, people int) (seated []*extra) {
	for range people {
		p := &extra{room: fmt.Sprint("r", room), name: fmt.Sprint("p", room, "x", len(s.rooms[room])), relay: relay, network: fmt.Sprint("AS", 64500+s.IntN(30))}
		s.rooms[room], seated = append(s.rooms[room], p), append(seated, p)
	}
	return seated
}

// open adds rooms of one size whose first people send, and returns them.
func (s *sketch) open(rooms int, relay string, people, senders int) (opened [][]*extra) {
	for range rooms {
		s.rooms = append(s.rooms, nil)
		room := s.seat(len(s.rooms)-1, relay, people)
		for _, p := range room[:senders] {
			p.sends = []report.Kind{report.Audio, report.Video}
		}
		opened = append(opened, room)
	}
	return opened
}

// judge records the sketch, and returns some people's verdicts on one span.
func (s *sketch) judge(t *testing.T, from, to float64, people ...*extra) (verdicts []*verdict.Verdict) {
	t.Helper()
	rooms := offline.New(offline.Options{})
	for _, room := range s.rooms {
		for _, p := range room {
			if err := s.record(rooms, room, p); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, p := range people {
		v, err := rooms.Service().Verdict(t.Context(), p.room, p.name, clock.Span{From: sketchTime(from), To: sketchTime(to)}, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (s *sketch) record(rooms *offline.Rooms, room []*extra, p *extra) error {
	joined := float64(p.joins) + s.Float64()
	session := report.Session{
		ID: p.name, Participant: p.name, Role: report.Viewer, JoinedAt: sketchTime(joined),
		Tags: report.NewTags(map[string]string{cohort.NetworkTag: p.network}),
	}
	if p.sends != nil {
		session.Role = report.Host
	}
	err := rooms.AddSession(p.room, &session)
	for seq, at := int64(0), joined; err == nil && at+1 <= float64(s.seconds); seq++ {
		length, hidden := 1, p.hiddenFrom > 0 && at >= float64(p.hiddenFrom)
		if hidden {
			length = min(p.hiddenEvery, int(float64(s.seconds)-at))
		}
		end := sketchTime(at + float64(length))
		r := report.Report{
			Seq: seq, T: end, Dur: report.N(1000 * length), Relay: p.relay, Hidden: report.FlagIf(hidden),
			Clock: []report.Exchange{{Sent: end - 900, Server: end - 880, Received: end - 860}},
		}
		if p.refused {
			r.Connection, r.Responses, r.UnheardMs = report.Connecting, report.N(0), report.N(end-session.JoinedAt)
		} else {
			r.Connection, r.Responses, r.UnheardMs, r.RTT = report.Connected, report.N(length), report.N(0), report.N(40+s.IntN(5))
			r.Sent, r.Received = p.sent(at, length), s.received(room, p, at, length)
		}
		err = rooms.AddReport(p.room, p.name, &r)
		at += float64(length)
	}
	return err
}

const sketchFPS, sketchAudioPacketMs = 30, 20

var packetsPerSecond = map[report.Kind]int{report.Audio: 50, report.Video: 88}

func (p *extra) track(kind report.Kind) string { return p.name + kind.String() }

func (p *extra) sent(at float64, length int) (tracks []report.Sent) {
	for _, kind := range p.sends {
		packets := packetsPerSecond[kind] * length
		lost := math.Round(float64(packets) * lossDuring(p.up, at, at+float64(length)))
		track := report.Sent{Track: p.track(kind), Kind: kind, Packets: report.N(packets), Lost: report.N(int(lost))}
		if kind == report.Video {
			track.Frames, track.Limited = report.N(sketchFPS*length), report.LimitNone
		}
		tracks = append(tracks, track)
	}
	return tracks
}

func (s *sketch) received(room []*extra, p *extra, at float64, length int) (streams []report.Received) {
	for _, from := range room {
		if from == p || at < float64(from.joins+1) {
			continue
		}
		for _, kind := range from.sends {
			got := s.stream(from, p, kind, at, length)
			if p.edit != nil {
				p.edit(&got, at)
			}
			streams = append(streams, got)
		}
	}
	return streams
}

func (s *sketch) stream(from, to *extra, kind report.Kind, at float64, length int) report.Received {
	var lost, frames, frozenMs int
	for second := range length {
		start := at + float64(second)
		share := 1 - (1-lossDuring(from.up, start, start+1))*(1-lossDuring(to.down, start, start+1))
		for range packetsPerSecond[kind] {
			if share > 0 && s.Float64() < share {
				lost++
			}
		}
		// A frame takes several packets, and heavy loss stops the picture for half of the time.
		if frames += int(math.Round(sketchFPS * max(0, 1-1.8*share))); share > 0.3 {
			frozenMs += 500
		}
	}
	got := report.Received{
		Track: from.track(kind), From: from.name, Kind: kind,
		Packets: report.N(packetsPerSecond[kind]*length - lost), Lost: report.N(lost), Jitter: report.N(4),
	}
	if kind == report.Audio {
		got.ConcealedMs, got.SilentConcealedMs = report.N(lost*sketchAudioPacketMs), report.N(0)
	} else {
		got.FramesReceived, got.FramesDecoded = report.N(frames), report.N(frames)
		got.Freezes, got.FreezeMs = report.N(min(1, frozenMs)), report.N(frozenMs)
	}
	return got
}

func holdSides(t *testing.T, verdicts []*verdict.Verdict, fair ...verdict.Side) {
	t.Helper()
	for _, v := range verdicts {
		if !slices.Contains(fair, v.Side) {
			t.Errorf("said %s: [%s] %s", v.Side, v.Branch, v.Sentence)
		}
	}
}
