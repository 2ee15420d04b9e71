package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// All in ms. A room is shorter than the 120 s that a verdict reads before its span, so every verdict reads it from its start.
const (
	// backfill is how long before its registration a room began, so that it has final verdicts within seconds.
	backfill        = 35_000
	minLive         = 30_000
	maxLive         = 60_000
	spanLength      = 10_000
	readsBeforeSpan = 120_000
	readsAfterSpan  = 30_000
)

// room is one room's script. Spans start on whole seconds, and reports end well away from them.
type room struct {
	id         string
	seed       uint64
	start, end int64
	// rough rooms also have clients that are late, crash, drop reports or join midway.
	rough bool
	size  int
	// wide rooms have large lanes, and viewers with trouble of their own.
	wide bool
	// crowd says that it is too large for its clients to come back, and that they heed refusals.
	crowd bool
	// healthy says that nothing is lost in it, and slideShow that its host's camera at times gives only a few frames a second.
	healthy, slideShow bool
	// queued says that its host's round trip rises when the uplink fails. Without that or a second sender, the relay may as well be at fault.
	queued bool
	// gallery says that everyone sends, and churn that people come and go.
	gallery, churn bool
	// meeting sets its sessions' ids apart from those of a later room of the same id.
	meeting string
	// guest, if set, is the seat of one more founder.
	guest int
	// fleet is set if its odd seats share their relay with other rooms.
	fleet *fleet
	// home, if set, is the only process at which its clients report, and via their way to it.
	home string
	via  *http.Client
	// late says that its clients hold all but their first span until their fleet is judged.
	late bool
	// doomed says that it may be erased once its clients have left, so that they must not come back.
	doomed bool
	// sending counts its clients in a fleet that have not yet delivered all.
	sending atomic.Int32
	// life counts the erased rooms that had this id.
	life int
	// registered is when its first registration was acknowledged.
	registered int64
	// erasedAt is when its erasure was acknowledged, if it was.
	erasedAt atomic.Int64
	// censoredAt is when the last call to erase it, or a name in it, ended.
	censoredAt atomic.Int64
	// inDoubt says that a registration or an erasure failed, and so may yet take effect at any time.
	inDoubt atomic.Bool
	// unanswered says that such a call may not even have reached the cluster yet.
	unanswered atomic.Bool
	issued     list[*record.Event]
}

// doubt notes a registration or an erasure that failed.
func (r *room) doubt(e *record.Event) {
	r.inDoubt.Store(true)
	if e.Status == 0 && !strings.Contains(e.Error, syscall.ECONNREFUSED.Error()) {
		r.unanswered.Store(true)
	}
}

func (r *room) event(kind record.Kind, node string) *record.Event {
	e := &record.Event{Kind: kind, Node: node, Room: r.id, Life: r.life}
	if r.fleet != nil && kind == record.Register {
		e.Fleet = r.fleet.relay
	}
	return e
}

// relay names one of the room's relays. But for a fleet's, no other room is on it.
func (r *room) relay(number int) string {
	if r.fleet != nil && number == 1 {
		return r.fleet.relay
	}
	return fmt.Sprintf("relay-%d-%x", number, r.seed)
}

// open registers a room's founders, and returns their clients, or nil if ctx ends first.
func (w *Workload) open(ctx context.Context, r *room, rng *rand.Rand) (clients []*client) {
	var seats []int
	var founders []report.Session
	for seat := range r.size {
		seats = append(seats, seat)
	}
	if r.guest != 0 {
		seats = append(seats, r.guest)
	}
	for _, seat := range seats {
		joined, _ := r.stay(seat)
		founders = append(founders, r.session(seat, joined))
	}
	tokens := w.register(ctx, rng.IntN(1000), r, founders...)
	r.registered = record.Now()
	for i, token := range tokens {
		clients = append(clients, w.newClient(r, seats[i], founders[i]))
		clients[i].token = token
	}
	return clients
}

// play runs a live room.
func (w *Workload) play(ctx context.Context, r *room, rng *rand.Rand) {
	clients := w.open(ctx, r, rng)
	if clients == nil {
		return
	}
	w.rooms.add(r)
	for _, c := range clients {
		w.clients.Go(func() { c.run(ctx, r.start) })
	}
	if r.rough {
		for seat := r.size; seat < r.size+r.size/2; seat++ {
			w.clients.Go(func() { w.newClient(r, seat, r.session(seat, 0)).join(ctx) })
		}
	}
}

func participant(seat int) string { return fmt.Sprint("u-", seat) }

// NamesBegin is how every name does.
const NamesBegin = "Anna Ko"

// name is different for each of 4,096 seats, and has nothing that a ticket could take for a room or a time.
// A guest's shares hardly any four letters with another, so that compression does not hide it from a search of the disks.
func name(seat int) string {
	if seat >= wandererSeat {
		rng, letters := rand.New(rand.NewPCG(uint64(seat), 0)), make([]byte, 12)
		for i := range letters {
			letters[i] = byte('a' + rng.IntN(26))
		}
		return NamesBegin + string(letters)
	}
	letter := func(shift int) byte { return "bdfgklmnprstvzch"[seat>>shift&15] }
	return NamesBegin + fmt.Sprintf("%ca%ci%cska", letter(8), letter(4), letter(0))
}

func (r *room) session(seat int, joined int64) report.Session {
	s := report.Session{ID: fmt.Sprint("s-", r.meeting, seat), Participant: participant(seat), Name: name(seat), Role: report.Viewer, JoinedAt: joined}
	if seat == 0 {
		s.Role = report.Host
	}
	return s
}

// askedSeats is few, so that the same question is asked again and again.
const askedSeats = 2

func (r *room) spans() int64 { return (r.end - r.start) / spanLength }

func (r *room) question(seat int, span int64) record.Question {
	from := r.start + min(max(span, 0), r.spans()-1)*spanLength
	return record.Question{Room: r.id, Participant: participant(seat), From: from, To: from + spanLength}
}

// One in troubledEvery of a wide room's viewers also freezes at times of their own.
const troubledEvery = 37

// frozen reports whether a seat's picture stood still in a second. Each span has one fault: the host's, a relay's, a viewer's, or none.
func (r *room) frozen(seat int, second int64) (frozen, hostAtFault bool) {
	since := second - r.start/1000
	if r.fleet != nil {
		return r.fleet.frozen(r, seat, since), false
	}
	if r.wide && seat%troubledEvery == troubledEvery-1 && (since+int64(seat))%13 < 2 {
		return true, false
	}
	if since%10 < 3 || since%10 > 5 || r.healthy {
		return false, false
	}
	switch (r.seed + uint64(since/10)) % 4 {
	case 0:
		return true, true
	case 1:
		return seat%2 == 1, false
	case 2:
		return seat == 1, false
	}
	return false, false
}

// slideShowFrames come so evenly that no viewer books a freeze.
const slideShowFrames = 3

// measure returns what a seat sent or received in a second.
func (r *room) measure(seat int, second int64, rng *rand.Rand) report.Report {
	if r.gallery {
		return r.measureGallery(seat, second, rng)
	}
	return r.measureLecture(seat, second, rng)
}

// measureLecture has the host send, and all others receive.
func (r *room) measureLecture(seat int, second int64, rng *rand.Rand) report.Report {
	n := report.N[int]
	m := report.Report{Relay: r.relay(seat % 2), RTT: n(20 + rng.IntN(30))}
	frozen, hostAtFault := r.frozen(seat, second)
	slides := r.slideShow && (second-r.start/1000)%20 > 11
	if seat == 0 {
		m.UplinkKbps = n(1800 + rng.IntN(100))
		m.Sent = []report.Sent{
			{Track: "cam", Kind: report.Video, Packets: n(200), Lost: n(0), Frames: n(30), Kbps: n(1750), Limited: report.LimitNone},
			{Track: "mic", Kind: report.Audio, Packets: n(50), Lost: n(0), Kbps: n(40)},
		}
		if hostAtFault {
			m.Sent[0].Lost, m.Sent[0].Limited, m.Sent[1].Lost = n(160), report.LimitBandwidth, n(40)
		}
		if hostAtFault && r.queued {
			m.RTT = n(600)
		}
		if slides {
			m.Sent[0].Packets, m.Sent[0].Frames, m.Sent[0].Kbps = n(20), n(slideShowFrames), n(175)
		}
		return m
	}
	video := report.Received{
		Track: "cam", From: participant(0), Kind: report.Video, Packets: n(195 + rng.IntN(10)), Lost: n(0), Jitter: n(rng.IntN(9)),
		FramesReceived: n(30), FramesDecoded: n(30), Freezes: n(0), FreezeMs: n(0),
	}
	audio := report.Received{Track: "mic", From: participant(0), Kind: report.Audio, Packets: n(50), Lost: n(0), ConcealedMs: n(0)}
	if frozen {
		video.Packets, video.Lost, video.FramesReceived, video.FramesDecoded = n(40), n(160), n(0), n(0)
		audio.Packets, audio.Lost, audio.ConcealedMs = n(10), n(40), n(800)
	} else if slides {
		video.Packets, video.FramesReceived, video.FramesDecoded = n(20), n(slideShowFrames), n(slideShowFrames)
	} else if was, _ := r.frozen(seat, second-1); was {
		video.Freezes, video.FreezeMs = n(1), n(3000)
	}
	if r.fleet != nil && r.fleet.opening(r, second) {
		if r.fleet.lobby {
			return m
		}
		if r.fleet.moved {
			m.Relay = r.relay(0)
		}
	}
	m.Received = []report.Received{video, audio}
	if r.wide && !r.gallery {
		r.vary(&m, seat, second-r.start/1000, rng)
	}
	return m
}

// The first seat of a wide room with each of these parts. The speaker sits in its second lane.
const longFreezeSeat, speakerSeat = 45, WideLane + 2

// vary gives a crowd a second sender, and some of its viewers the oddities that change a report's layout, or take it off a fast path.
func (r *room) vary(m *report.Report, seat int, since int64, rng *rand.Rand) {
	video, odd := &m.Received[0], (since+int64(seat))%9 < 3
	if seat == speakerSeat {
		m.Sent = []report.Sent{{Track: "slides", Kind: report.Video, Packets: report.N(60), Lost: report.N(0), Frames: report.N(15)}}
	} else if seat%3 > 0 {
		slides := *video
		slides.Track, slides.From = "slides", participant(speakerSeat)
		if since/3 == 5 { // a fault of the speaker's, which overlaps a relay's
			slides.Packets, slides.Lost, slides.FramesReceived, slides.FramesDecoded = report.N(10), report.N(50), report.N(0), report.N(0)
		}
		m.Received = append(m.Received, slides)
		video = &m.Received[0]
	}
	switch seat % 53 {
	case 10:
		m.Hidden = report.FlagIf(odd)
	case 20:
		video.Paused = report.FlagIf(odd)
	case 30:
		if odd {
			m.Relay = r.relay(2)
		}
	case 40:
		if odd {
			m.Received = m.Received[1:]
		}
	case longFreezeSeat:
		if since == 8 {
			video.Freezes, video.FreezeMs = report.N(1), report.N(45_000)
		}
	case 50:
		video.Lost, video.FramesDecoded = report.N(rng.IntN(40)-3), report.N(rng.IntN(31))
	}
}
