package observation

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

const (
	// unforwardedMs is how long a track must have gone to nobody. By then its audience's gathered reports have come.
	unforwardedMs = 2 * lastingMs
	// silencePPS is the most packets a second of a microphone whose encoder hears nothing, and leaves silence out (DTX).
	// Chromium then sends four to nine, and fifty while somebody speaks. Without DTX, silence is sent as speech is.
	silencePPS = 12
)

// device is a microphone or a camera.
type device struct {
	kind report.Kind
	// name is what it is called, makes is what it gives, and off is how it is when the user has it off.
	name, makes, switchedOff string
}

var (
	microphone = device{report.Audio, "microphone", "sound", "muted"}
	camera     = device{report.Video, "camera", "picture", "off"}
)

// state says whether a report lists a track of the device, and whether any such is on.
func (d device) state(r *account.Placed) (listed, on bool) {
	for i := range r.Sent {
		if t := &r.Sent[i]; t.Kind == d.kind {
			listed, on = true, on || !t.Muted.On()
		}
	}
	return listed, on
}

func (d device) on(r *account.Placed) bool     { _, on := d.state(r); return on }
func (d device) listed(r *account.Placed) bool { listed, _ := d.state(r); return listed }
func (d device) muted(r *account.Placed) bool  { listed, on := d.state(r); return listed && !on }

// packets counts what the device sent while it was on, or is -1 if the client does not say.
func (d device) packets(r *account.Placed) (sum int64) {
	for i := range r.Sent {
		if t := &r.Sent[i]; t.Kind == d.kind && !t.Muted.On() {
			if !t.Packets.Known() {
				return -1
			}
			sum += t.Packets.Int()
		}
	}
	return sum
}

// ownSending observes why nobody heard or saw the person.
func (o *observer) ownSending() error {
	if o.first(func(f found) bool { return f.Kind == verdict.NeverConnected }) != nil {
		return nil
	}
	var err error
	unseen := o.complainsOf(verdict.OfNotSeen)
	if unseen {
		err = cmp.Or(o.notForwarded(camera, verdict.OfNotSeen), o.ownSwitchedOff(camera, noticedMs, verdict.OfNotSeen))
	}
	switch {
	case o.complainsOf(verdict.OfNotHeard):
		err = cmp.Or(err, o.ownSwitchedOff(microphone, noticedMs, verdict.OfNotHeard), o.silentMicrophone())
	case unseen, !o.meantToSpeak():
		return err
	case o.self.ever(clock.Always, microphone.on):
	case o.self.ever(o.Span, microphone.listed) || o.self.ever(o.Span, hearsOthers) && o.self.ever(o.Span, camera.on):
		// Sending no sound is ordinary in a room of pictures alone, and for a speaker whose turn has not come.
		err = o.ownSwitchedOff(microphone, lastingMs, verdict.OfNotHeard)
	}
	return cmp.Or(err, o.notForwarded(microphone, verdict.OfNotHeard))
}

// meantToSpeak reports whether the person is one of a few on a stage. In a large meeting, most stay muted.
func (o *observer) meantToSpeak() bool {
	const mostTracksOfAStage = 4 * mostSenders
	presents := slices.ContainsFunc(o.self.accounts, func(a account.Account) bool {
		return len(a.Reports) > 0 && (a.Session.Role == report.Host || a.Session.Role == report.Speaker)
	})
	return presents && !o.self.ever(o.Span, func(r *account.Placed) bool { return len(r.Received) > mostTracksOfAStage })
}

func hearsOthers(r *account.Placed) bool {
	return slices.ContainsFunc(r.Received, func(t report.Received) bool { return t.Kind == report.Audio })
}

// tracks returns the ids of the device's tracks that the person's reports list.
func (p *person) tracks(d device) map[string]bool {
	ids := map[string]bool{}
	for _, a := range p.accounts {
		for i := range a.Reports {
			for _, t := range a.Reports[i].Sent {
				if t.Kind == d.kind {
					ids[t.Track] = true
				}
			}
		}
	}
	return ids
}

// sentUnreported returns when the audience had a track of the person's that their reports lack.
// Another session of theirs may send what no report tells of, as an encoder does.
func (o *observer) sentUnreported(d device) (times, error) {
	if len(o.self.accounts) < 2 {
		return nil, nil
	}
	grid := window.Grid{Span: o.Span, From: []string{o.Participant}}
	series, err := o.room.Grid(grid)
	reported := o.self.tracks(d)
	return takenIn(grid, series, func(s window.Stream) bool {
		return s.From == o.Participant && s.Kind == d.kind && !reported[s.Track]
	}), err
}

// ownSwitchedOff is switchedOff for the person who complains.
func (o *observer) ownSwitchedOff(d device, leastMs int64, answers verdict.Complaint) error {
	unexplained := o.self.when(o.Span, anyReport).without(o.self.when(o.Span, d.on))
	if unexplained.longest().Length() < leastMs {
		return nil
	}
	otherwise, err := o.sentUnreported(d)
	if err == nil {
		o.switchedOff(o.self, d, unexplained.without(otherwise), leastMs, answers)
	}
	return err
}

// switchedOff observes a device that was muted for at least so long, or else one of which the app sent no track.
// It looks only at the time in which nothing of that kind is known to have been sent.
func (o *observer) switchedOff(p person, d device, silent times, leastMs int64, answers verdict.Complaint) {
	muted := p.when(o.Span, d.muted).within(silent).longest()
	unsent := p.when(o.Span, linked).without(p.when(o.Span, d.listed)).within(silent).longest()
	throughout := func(off clock.Span) bool {
		return !p.ever(o.Span, d.on) && off.Length()+lastingMs >= o.reportedMs()
	}
	var f *found
	switch {
	case muted.Length() >= leastMs && slices.ContainsFunc(p.accounts, episode.BeliesItsMutes):
		return
	case muted.Length() >= leastMs:
		f = o.note(verdict.Muted, muted, mutedWords(p, d, muted, throughout(muted)), answers)
	case unsent.Length() >= max(leastMs, lastingMs):
		f = o.note(verdict.NotSending, unsent, notSendingWords(p, d, unsent, throughout(unsent)), answers)
	default:
		return
	}
	f.Side, f.Culprit = verdict.Sender, p.participant
}

// silentMicrophone observes one that was on, and never gave its encoder anything to send. Somebody who keeps quiet looks the same.
func (o *observer) silentMicrophone() error {
	sounded := func(r *account.Placed) bool {
		packets := microphone.packets(r)
		return packets < 0 || packets*1000 > silencePPS*r.Interval().Length()
	}
	on := o.self.longest(o.Span, func(r *account.Placed) bool { return linked(r) && microphone.on(r) })
	// An encoder sends at its full rate for a moment as it starts.
	if on.Length() < lastingMs || o.self.ever(clock.Span{From: on.From + handOverMs, To: o.Span.To}, sounded) {
		return nil
	}
	otherwise, err := o.sentUnreported(microphone)
	if on = (times{on}).without(otherwise).longest(); err == nil && on.Length() >= lastingMs {
		o.note(verdict.SilentMicrophone, on, silentWords(o.self, on), verdict.OfNotHeard)
	}
	return err
}

// notForwarded observes a device that sent to the relay while others were connected, none of whom took it in.
func (o *observer) notForwarded(d device, answers verdict.Complaint) error {
	sends := func(r *account.Placed) bool { return linked(r) && d.packets(r) > 0 }
	if o.self.longest(o.Span, sends).Length() < unforwardedMs {
		return nil
	}
	audience, err := o.room.Audience()
	if err != nil {
		return err
	}
	taken := takenIn(episode.AudienceGrid(o.Span), audience, func(s window.Stream) bool { return s.From == o.Participant && s.Kind == d.kind })
	// A relay may pass on only the loudest few, so a gap proves nothing. It takes a whole stay in which nobody subscribed.
	var sending clock.Span
	for i := range o.self.accounts {
		stay := person{accounts: o.self.accounts[i : i+1]}
		sinceHandOver := extent(&stay.accounts[0]).Widen(-handOverMs, 0)
		if own := stay.longest(o.Span, sends); own.Length() > sending.Length() && taken.within(times{sinceHandOver}) == nil {
			sending = own
		}
	}
	if sending.Length() < unforwardedMs {
		return nil
	}
	awaited, err := o.othersWereConnected(sending)
	if !awaited || err != nil {
		return err
	}
	if d == camera {
		if unseen, err := o.arrivedUnwatched(sending); unseen || err != nil {
			return err
		}
	}
	o.note(verdict.NotForwarded, sending, notForwardedWords(o.self, d, sending), answers)
	return nil
}

// arrivedUnwatched reports whether the person's picture reached a witness. The grids leave out what comes to a tab in the background.
func (o *observer) arrivedUnwatched(span clock.Span) (bool, error) {
	present, _, err := o.room.Present(span)
	if err != nil {
		return false, err
	}
	witnesses, err := o.witnesses(present, o.Participant)
	arrived := func(r *account.Placed) bool {
		return slices.ContainsFunc(r.Received, func(t report.Received) bool {
			return t.From == o.Participant && t.Kind == camera.kind && t.Packets.Int() > 0
		})
	}
	return slices.ContainsFunc(witnesses, func(w person) bool { return w.ever(span.Widen(-handOverMs, 0), arrived) }), err
}

// othersWereConnected reports whether somebody else could have received a track for some of a span.
func (o *observer) othersWereConnected(span clock.Span) (bool, error) {
	others, err := o.room.Reports(span)
	for _, a := range o.self.accounts {
		for i := range a.Reports {
			if span.Contains(a.Reports[i].At.End) {
				others--
			}
		}
	}
	if err != nil || int64(others)*report.DefaultDur < lastingMs {
		return false, err
	}
	if o.self.when(span, receives).totalMs() >= lastingMs {
		return true, nil
	}
	present, crowd, err := o.room.Present(span)
	if crowd || err != nil {
		return crowd, err
	}
	witnesses, err := o.witnesses(present, o.Participant)
	connected := func(r *account.Placed) bool { return !cutOff(r) }
	return slices.ContainsFunc(witnesses, func(w person) bool { return w.when(span, connected).totalMs() >= lastingMs }), err
}
