package window

import (
	"cmp"
	"slices"
)

// A page is two rulers long, and one begins every ruler's length. So any ruler lies within one.
const rulerTicks, pageLength = 64, 2 * rulerTicks

// pageTicks is a set of a page's ticks, by half.
type pageTicks [2]Ticks

// from returns the ticks on a ruler that begins in the page's first half.
func (t *pageTicks) from(first uint) Ticks {
	return t[0]>>(first%rulerTicks) | t[1]<<1<<(^first%rulerTicks)
}

// story is what happened to a session during a page or, in the first half alone, during a ruler's time. It is all that a judge needs.
type story struct {
	// A session that had only one view has a subscription, and the time for which it reported. Any other has stints.
	reported     pageTicks
	subscription uint32
	stints       []stint // in order of view
	trails       []trail // in order of track
}

// stint is when a session had one of several views.
type stint struct {
	view
	ticks pageTicks
}

// noRelay is the relay in the stints of a session that never moved, so that those on other relays can share its story.
// In turn it is given as the relay of a session that did move.
const noRelay = ^uint32(0)

// trail is when a track had signs of one sort: of silence if quiet is set, and else of loss. See traces for the rest.
type trail struct {
	touched, heavy, sharp, starved pageTicks
	track                          track
	quiet                          bool
}

// addLoss adds a track's signs of loss in a batch to one half of a trail.
func (t *trail) addLoss(half int, s *[signKinds]Ticks) {
	sharp := s[sharpSign] | s[sharpSign+1]
	heavy := sharp | s[vagueSign] | s[vagueSign+1]
	t.sharp[half] |= sharp
	t.heavy[half] |= heavy
	t.touched[half] |= heavy | s[lightSign] | s[lightSign+1]
	t.starved[half] |= s[lightSign+1] | s[vagueSign+1] | s[sharpSign+1]
}

// silenceIn returns when a track had a sign of silence.
func silenceIn(s *[signKinds]Ticks) Ticks {
	return s[sharpQuietSign] | s[sharpQuietSign+1] | s[vagueQuietSign] | s[vagueQuietSign+1]
}

// setSilence is addLoss for a quiet trail.
func (t *trail) setSilence(half int, s *[signKinds]Ticks) {
	t.touched[half], t.heavy[half] = silenceIn(s), silenceIn(s)
	t.sharp[half], t.starved[half] = s[sharpQuietSign]|s[sharpQuietSign+1], s[vagueQuietSign+1]|s[sharpQuietSign+1]
}

// put fills a batch's first row, which must be empty, with what tells as one half of the story again.
func (s *story) put(d *batch, half int, relay uint32) {
	if s.reported[half] != 0 {
		d.attend(0, view{s.subscription, relay}, s.reported[half])
	}
	for _, one := range s.stints {
		if one.ticks[half] != 0 {
			d.attend(0, view{one.subscription, min(one.relay, relay)}, one.ticks[half])
		}
	}
	for i := range s.trails {
		t, kinds := &s.trails[i], [...]uint8{lightSign, vagueSign, sharpSign, lightSign + 1}
		if t.touched[half] == 0 {
			continue
		}
		if t.quiet {
			kinds = [...]uint8{vagueQuietSign, vagueQuietSign, sharpQuietSign, vagueQuietSign + 1}
		}
		for n, ticks := range [...]Ticks{t.touched[half], t.heavy[half], t.sharp[half], t.starved[half]} {
			d.mark(0, t.track, kinds[n], ticks)
		}
	}
}

// teller makes stories of the rows of one batch, or of two that are a page's halves. It reuses the story's memory.
type teller struct {
	story
	legend *legend
	halves []*batch
	// joined says, by sender, that the signs of loss on all their tracks go on one trail, if a session had one view.
	// When a sender's packets are lost, each track has other signs in other seconds, so that nearly every viewer has a story
	// of their own. Joined, a lane has a few hundred.
	joined []bool
	// everyTrack, if set, has the legend's tracks in order. A story with stints then has the signs on those that it did not take in too.
	everyTrack []track
	tracks     []track
}

// tell makes a row's story, and returns the relay that the story leaves out, or noRelay.
func (t *teller) tell(session uint32) (relay uint32) {
	t.stints, t.trails = t.stints[:0], t.trails[:0]
	var only view
	var marked uint64
	several := false
	for half, d := range t.halves {
		f := &d.rows[session]
		if f.subscription != 0 {
			several = several || f.next != 0 || only.subscription != 0 && only != f.view
			only = f.view
		}
		t.reported[half], marked = f.ticks, marked|f.marked
	}
	if !several && only.subscription != 0 {
		t.subscription = only.subscription
		if marked != 0 {
			t.readTrails(session, marked, t.legend.subscriptions[only.subscription].tracks, t.joined)
		}
		return only.relay
	}
	t.reported, t.subscription = pageTicks{}, 0
	relay = t.readStints(session)
	if marked != 0 {
		t.readTrails(session, marked, t.tracksOfStints(), nil)
	}
	return relay
}

func (t *teller) readStints(session uint32) (relay uint32) {
	for half, d := range t.halves {
		for p := range d.presences(session) {
			one := stint{view: p.view}
			one.ticks[half] = p.ticks
			t.stints = append(t.stints, one)
		}
	}
	slices.SortFunc(t.stints, func(a, b stint) int {
		return cmp.Or(cmp.Compare(a.relay, b.relay), cmp.Compare(a.subscription, b.subscription))
	})
	for i := len(t.stints) - 1; i > 0; i-- {
		if before, one := &t.stints[i-1], &t.stints[i]; before.view == one.view {
			before.ticks = pageTicks{before.ticks[0] | one.ticks[0], before.ticks[1] | one.ticks[1]}
		}
	}
	t.stints = slices.CompactFunc(t.stints, func(a, b stint) bool { return a.view == b.view })
	if len(t.stints) == 0 || t.stints[0].relay != t.stints[len(t.stints)-1].relay {
		return noRelay
	}
	relay = t.stints[0].relay
	for i := range t.stints {
		t.stints[i].relay = noRelay
	}
	return relay
}

func (t *teller) tracksOfStints() []track {
	if t.everyTrack != nil {
		return t.everyTrack
	}
	t.tracks = t.tracks[:0]
	for _, one := range t.stints {
		t.tracks = append(t.tracks, t.legend.subscriptions[one.subscription].tracks...)
	}
	slices.Sort(t.tracks)
	return slices.Compact(t.tracks)
}

func (t *teller) readTrails(session uint32, marked uint64, tracks []track, joined []bool) {
	for len(tracks) > 0 {
		n, sender := 1, tracks[0].sender()
		for int(sender) < len(joined) && joined[sender] && n < len(tracks) && tracks[n].sender() == sender {
			n++
		}
		if marked&tracks[0].senderBit() != 0 {
			t.readTrailsOf(session, tracks[:n])
		}
		tracks = tracks[n:]
	}
}

// readTrailsOf adds one trail of loss for some tracks, and one of silence for each, but for those that would be empty.
func (t *teller) readTrailsOf(session uint32, tracks []track) {
	var silence Ticks
	loss := t.begin(tracks[0], false)
	for half, d := range t.halves {
		for _, of := range tracks {
			signs := d.signsOf(session, of)
			loss.addLoss(half, signs)
			silence |= silenceIn(signs)
		}
	}
	t.dropIfEmpty()
	for i := 0; i < len(tracks) && silence != 0; i++ {
		quiet := t.begin(tracks[i], true)
		for half, d := range t.halves {
			quiet.setSilence(half, d.signsOf(session, tracks[i]))
		}
		t.dropIfEmpty()
	}
}

func (t *teller) begin(of track, quiet bool) *trail {
	t.trails = append(t.trails, trail{})
	last := &t.trails[len(t.trails)-1]
	last.track, last.quiet = of, quiet
	return last
}

func (t *teller) dropIfEmpty() {
	if last := &t.trails[len(t.trails)-1]; last.touched[0]|last.touched[1] == 0 {
		t.trails = t.trails[:len(t.trails)-1]
	}
}
