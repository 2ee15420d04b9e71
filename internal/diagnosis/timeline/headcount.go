package timeline

import (
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/window"
)

// A room is counted session by session while that reads no more than this. It is 600 viewers of a host's two tracks for five minutes.
const (
	mostTracksAtOnce = 1200
	mostTrackSeconds = 600_000
)

// InventsTracks reports whether somebody makes up ids, so that the room has more tracks than any real one.
func (c *Crowd) InventsTracks() bool { return len(c.streams)+len(c.more) > window.MaxWitnessTracks }

// Countable reports whether the room is small enough for a Headcount.
func (c *Crowd) Countable() bool {
	if c.InventsTracks() {
		return false
	}
	watchedMs, allMs := make([]int64, c.grid.Steps()), int64(0)
	for _, series := range slices.Concat(slices.Concat(c.streams, c.more)...) {
		for _, cell := range series.Cells {
			watchedMs[cell.Step-c.first] += cell.WatchedMs
			allMs += cell.WatchedMs
		}
	}
	tracks := slices.Max(watchedMs) / c.grid.Step
	marginsMs := rules.Reads(c.grid.Span).Length() - c.grid.Length()
	return tracks <= mostTracksAtOnce && (allMs+tracks*marginsMs)/second <= mostTrackSeconds
}

// state is how a session fared in one step.
type state uint8

const (
	notWatching state = iota
	fine
	hit
)

// Headcount counts sessions by the rules' own reading of their reports. A session is hit in a step if one of its losses
// overlaps it, which is just when its own row shows a loss.
type Headcount struct {
	grid Grid
	// spells has those of each stream on each relay. With no stream they are for any, and so with no relay.
	// Clients name both, so only the places that are shown ever get columns.
	spells map[place][]spell
	// Hit and Fine are the sessions that were watching in the first step.
	Hit, Fine []Witness
	// sufferers are the sessions that lost something.
	sufferers []sufferer
}

type place struct {
	stream  window.Stream
	relay   string
	onRelay bool
}

// spell is some steps in which one session was watching, and fared alike.
type spell struct {
	first, end int32
	hit        bool
}

// NewHeadcount returns a count of nobody.
func NewHeadcount(g Grid) *Headcount { return &Headcount{grid: g, spells: map[place][]spell{}} }

// Add counts one session.
func (h *Headcount) Add(a *account.Account, losses []rules.Loss) {
	// A person's own row has no hints, as it reads no other viewer.
	losses = slices.DeleteFunc(losses, func(l rules.Loss) bool { return l.Hint || !l.Span.Overlaps(h.grid.Span) })
	relays, overall := make([]string, h.grid.Steps()), make([]state, h.grid.Steps())
	streams := map[window.Stream][]state{{}: overall}
	mark := func(stream window.Stream, first, end int, s state) {
		if streams[stream] == nil {
			streams[stream] = make([]state, len(overall))
		}
		own := streams[stream]
		for step := first; step < end; step++ {
			own[step], overall[step] = max(own[step], s), max(overall[step], s)
		}
	}
	for i := range a.Reports {
		r := &a.Reports[i]
		first, end := h.grid.touching(r.Interval())
		for step := first; step < end; step++ {
			relays[step] = r.Relay
		}
		for j := 0; j < len(r.Received) && first < end; j++ {
			if t := &r.Received[j]; takesIn(r, t) {
				mark(window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}, first, end, fine)
			}
		}
	}
	for _, loss := range losses {
		first, end := h.grid.touching(loss.Span)
		mark(loss.Stream, first, end, hit)
	}
	if len(losses) > 0 {
		h.sufferers = append(h.sufferers, newSufferer(a, losses))
	}
	w := Witness{Session: a.Session.ID, Participant: a.Session.Participant, Name: a.Session.Name, Relay: relays[0]}
	for stream, states := range streams {
		h.count(stream, states, relays)
		if states[0] == hit && stream != (window.Stream{}) {
			w.Tracks = append(w.Tracks, stream.Track)
		}
	}
	slices.Sort(w.Tracks)
	switch overall[0] {
	case hit:
		h.Hit = append(h.Hit, w)
	case fine:
		h.Fine = append(h.Fine, w)
	case notWatching:
	}
}

func (h *Headcount) count(stream window.Stream, states []state, relays []string) {
	for first, end := 0, 1; first < len(states); first, end = end, end+1 {
		for end < len(states) && states[end] == states[first] && (states[end] == notWatching || relays[end] == relays[first]) {
			end++
		}
		if states[first] == notWatching {
			continue
		}
		for _, p := range [...]place{{stream: stream}, {stream, relays[first], true}} {
			h.spells[p] = append(h.spells[p], spell{int32(first), int32(end), states[first] == hit})
		}
	}
}

// Recount puts the count in place of the media's estimates.
func (h *Headcount) Recount(m *Media) {
	set := func(a Audience, p place) {
		clear(a.Watching)
		clear(a.Hit)
		for _, s := range h.spells[p] {
			for step := s.first; step < s.end; step++ {
				a.Watching[step]++
				tally(&a.Hit[step], s.hit)
			}
		}
		for step := range a.Quiet {
			a.Quiet[step] = min(a.Quiet[step], a.Watching[step]-a.Hit[step])
		}
	}
	m.Estimated = false
	set(m.Everyone, place{})
	for _, r := range m.Relays {
		set(r.Audience, place{relay: r.Relay, onRelay: true})
	}
	for _, t := range m.Tracks {
		stream := window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}
		set(t.Audience, place{stream: stream})
		for _, r := range t.Relays {
			set(r.Audience, place{stream, r.Relay, true})
		}
	}
}

// List puts the sessions that were hit, and those that were fine, on a moment whose media are set.
// If those are estimated, the count is of a sample of the hit, and so says nothing of who was fine.
func (h *Headcount) List(m *Moment) {
	first := func(list []Witness, most int) []Witness {
		slices.SortFunc(list, func(a, b Witness) int { return strings.Compare(a.Session, b.Session) })
		return list[:min(len(list), most, maxListedSessions)]
	}
	m.HitCount, m.FineCount = m.Everyone.Hit[0], m.Everyone.Watching[0]-m.Everyone.Hit[0]
	m.Hit = first(h.Hit, m.HitCount)
	if !m.Estimated {
		m.Fine = first(h.Fine, m.FineCount)
	}
}
