package timeline

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/window"
)

// maxTracks bounds the tracks that are listed one by one. The others are counted and searched all the same.
const maxTracks = 48

// MaxSenders bounds the senders whose reports are read, as a client can name anybody. It is twice the largest meeting.
const MaxSenders = 1024

// maxRelays bounds the relays that are listed one by one. Clients name them, and each takes columns in every track.
const maxRelays = 256

// maxStepsByRelay lists fewer of them where each track has its audience on each relay. It is an hour of four tracks on them all.
const maxStepsByRelay = 4 * maxRelays * MaxSteps

// Cells returns the question whose answer NewCrowd takes. One of seconds is wide enough for a search for shared episodes.
func (g Grid) Cells(search bool) window.Grid {
	if search && g.Step == second {
		return rules.AudienceGrid(g.Span)
	}
	return window.Grid{Span: g.Span, StepSeconds: g.Step / second}
}

// Crowd is what viewers said of each track. Its senders have yet to say when they were sending.
type Crowd struct {
	grid    Grid
	first   int64             // the cells' step at which the grid begins
	streams [][]window.Series // each stream's, by relay
	more    [][]window.Series // those that are not shown
	// Hearsay has what viewers were told of the streams whose senders make no reports.
	Hearsay map[window.Stream]episode.Airtime
	// Whole has the streams of the lost senders who began a session or fell silent.
	Whole map[window.Stream]Whole
	// Removal is set if the grid begins while many have no track of senders whom they lost before it.
	Removal Removal
	// worstSeconds has, for the long steps whose seconds were read, each stream on each relay as if all the step were like its worst second.
	worstSeconds map[int]map[place]viewing
}

// NewCrowd picks the tracks to show: the most watched.
func NewCrowd(g Grid, asked *window.Grid, series []window.Series) *Crowd {
	c, watched := &Crowd{grid: g, first: (g.From - asked.Origin()) / g.Step}, map[window.Stream]int64{}
	for _, s := range series {
		s.Cells = between(s.Cells, c.first, c.first+int64(g.Steps()))
		if len(s.Cells) == 0 {
			continue
		}
		if n := len(c.streams); n == 0 || c.streams[n-1][0].Stream != s.Stream {
			c.streams = append(c.streams, nil)
		}
		c.streams[len(c.streams)-1] = append(c.streams[len(c.streams)-1], s)
		watched[s.Stream] += watchedMs(s.Cells)
	}
	slices.SortStableFunc(c.streams, func(a, b []window.Series) int { return cmp.Compare(watched[b[0].Stream], watched[a[0].Stream]) })
	shown := min(len(c.streams), maxTracks)
	c.streams, c.more = c.streams[:shown], c.streams[shown:]
	return c
}

func watchedMs(cells []window.Cell) (ms int64) {
	for i := range cells {
		ms += cells[i].WatchedMs
	}
	return ms
}

// Senders returns, in order, the participants whose uplinks Media and Stretches need.
func (c *Crowd) Senders() []string { return sendersOf(slices.Concat(c.streams, c.more)) }

// ListedSenders returns those of them whose tracks are listed.
func (c *Crowd) ListedSenders() []string { return sendersOf(c.streams) }

func sendersOf(streams [][]window.Series) []string {
	senders := map[string]bool{}
	for i := 0; i < len(streams) && len(senders) < MaxSenders; i++ {
		senders[streams[i][0].From] = true
	}
	return slices.Sorted(maps.Keys(senders))
}

// Media joins the viewers' counts with the senders' accounts, which tell an outage from a track that was switched off.
// With byRelay, each track has its audience on each relay too, which is most of a keynote's answer.
func (c *Crowd) Media(senders []Uplink, byRelay bool) Media {
	relays, moreRelays := c.listedRelays(byRelay)
	m := Media{Everyone: newAudience(c.grid), Estimated: true, MoreTracks: len(c.more), MoreRelays: moreRelays}
	listed := c.ListedSenders()
	m.Senders = slices.DeleteFunc(slices.Clone(senders), func(u Uplink) bool { return !slices.Contains(listed, u.Participant) })
	for i, stream := range slices.Concat(c.streams, c.more) {
		track := Track{Track: stream[0].Track, From: stream[0].From, Kind: stream[0].Kind}
		shown, sending, overall := i < len(c.streams), c.sending(stream[0].Stream, senders), map[int]viewing{}
		for _, series := range stream {
			var audiences []Audience
			if relay, listed := relays[series.Relay]; listed {
				audiences = append(audiences, relay)
				if shown && byRelay {
					audiences = append(audiences, newAudience(c.grid))
					track.Relays = append(track.Relays, Relay{Relay: series.Relay, Audience: audiences[1]})
				}
			}
			for _, cell := range series.Cells {
				step := int(cell.Step - c.first)
				here := c.judge(&series, cell, sending)
				overall[step] = overall[step].plus(here)
				for _, a := range audiences {
					a.keepWorse(c.grid, step, here)
				}
			}
		}
		m.Everyone.keepAllWorse(c.grid, overall)
		if !shown {
			continue
		}
		track.Audience = newAudience(c.grid)
		track.keepAllWorse(c.grid, overall)
		if i := slices.IndexFunc(senders, func(u Uplink) bool { return u.Participant == track.From }); i >= 0 {
			track.Name = senders[i].Name
		}
		m.Tracks = append(m.Tracks, track)
	}
	for _, relay := range slices.Sorted(maps.Keys(relays)) {
		m.Relays = append(m.Relays, Relay{Relay: relay, Audience: relays[relay]})
	}
	m.Everyone.keepSumIfWorse(m.Relays)
	return m
}

// listedRelays returns an empty audience for each of the most watched relays, and counts the rest.
func (c *Crowd) listedRelays(byRelay bool) (listed map[string]Audience, more int) {
	watched, tracks := map[string]int64{}, map[string]int{}
	for _, series := range slices.Concat(c.streams...) {
		watched[series.Relay] += watchedMs(series.Cells)
		tracks[series.Relay]++
	}
	for _, series := range slices.Concat(c.more...) {
		watched[series.Relay] += watchedMs(series.Cells)
	}
	names := slices.SortedFunc(maps.Keys(watched), func(a, b string) int { return cmp.Or(cmp.Compare(watched[b], watched[a]), cmp.Compare(a, b)) })
	listed = map[string]Audience{}
	steps := 0
	for _, name := range names[:min(len(names), maxRelays)] {
		steps += tracks[name] * c.grid.Steps()
		if byRelay && steps > maxStepsByRelay {
			break
		}
		listed[name] = newAudience(c.grid)
	}
	return listed, len(names) - len(listed)
}

// maxListedSessions bounds the sessions that a Moment lists.
const maxListedSessions = 100

// MomentQuery asks who may have been hit in the middle of a grid of one step. Where a camera made too few frames, or a lost sender's tracks were removed,
// that is anybody on their viewers' relays.
func (c *Crowd) MomentQuery(senders []Uplink) *window.Query {
	q := &window.Query{Moments: []window.Moment{{At: c.grid.From + c.grid.Step/2, Limit: maxListedSessions}}}
	moment, relays := &q.Moments[0], map[string]bool{}
	for _, relay := range c.Removal.Relays[:min(len(c.Removal.Relays), maxListedSessions)] {
		relays[relay] = true
	}
	for _, stream := range slices.Concat(c.streams, c.more) {
		sending := c.sending(stream[0].Stream, senders)
		switch sending.in(0) {
		case on, partlyOff:
			moment.Sending = append(moment.Sending, stream[0].Stream)
		case off:
			moment.Off = append(moment.Off, stream[0].Stream)
		case unheard:
			if sending.vanishedIn(0) {
				moment.Sending = append(moment.Sending, stream[0].Stream)
			}
			continue
		}
		for i := 0; i < len(stream) && sending.unmade[0] && len(relays) < maxListedSessions; i++ {
			relays[stream[i].Relay] = true
		}
	}
	for _, relay := range slices.Sorted(maps.Keys(relays)) {
		q.Attached = append(q.Attached, window.Attached{Relay: relay, At: moment.At, Until: SenderReads(c.grid).To, Limit: (maxListedSessions + len(relays) - 1) / len(relays)})
	}
	return q
}
