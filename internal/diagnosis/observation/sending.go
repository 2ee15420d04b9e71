package observation

import (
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
	// silencePPS is the most packets a second of a microphone whose encoder hears nothing. It then sends two or three.
	silencePPS = 5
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
func (d device) off(r *account.Placed) bool    { return !d.on(r) }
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
	unseen := o.complainsOf(verdict.OfNotSeen)
	if unseen {
		o.switchedOff(o.self, camera, noticedMs, verdict.OfNotSeen)
		if err := o.notForwarded(camera, verdict.OfNotSeen); err != nil {
			return err
		}
	}
	switch {
	case o.complainsOf(verdict.OfNotHeard):
		o.switchedOff(o.self, microphone, noticedMs, verdict.OfNotHeard)
		o.silentMicrophone()
	case unseen, !o.meantToSpeak():
		return nil
	case o.self.ever(clock.Always, microphone.on):
	case o.self.ever(o.Span, microphone.listed) || o.self.ever(o.Span, hearsOthers) && o.self.ever(o.Span, camera.on):
		// Sending no sound is ordinary in a room of pictures alone, and for a speaker whose turn has not come.
		o.switchedOff(o.self, microphone, lastingMs, verdict.OfNotHeard)
	}
	return o.notForwarded(microphone, verdict.OfNotHeard)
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

// switchedOff observes a device that was muted for at least so long, or else one of which the app sent no track.
func (o *observer) switchedOff(p person, d device, leastMs int64, answers verdict.Complaint) {
	throughout := !p.ever(o.Span, d.on)
	muted := p.longest(o.Span, d.muted)
	unsent := p.longest(o.Span, func(r *account.Placed) bool { return linked(r) && !d.listed(r) })
	var f *found
	switch {
	case muted.Length() >= leastMs && slices.ContainsFunc(p.accounts, episode.BeliesItsMutes):
		return
	case muted.Length() >= leastMs:
		f = o.note(verdict.Muted, muted, mutedWords(p, d, muted, throughout), answers)
	case unsent.Length() >= max(leastMs, lastingMs):
		f = o.note(verdict.NotSending, unsent, notSendingWords(p, d, unsent, throughout), answers)
	default:
		return
	}
	f.Side, f.Culprit = verdict.Sender, p.participant
}

// silentMicrophone observes one that was on, and never gave its encoder anything to send. Somebody who keeps quiet looks the same.
func (o *observer) silentMicrophone() {
	sounded := func(r *account.Placed) bool {
		packets := microphone.packets(r)
		return packets < 0 || packets*1000 > silencePPS*r.Interval().Length()
	}
	on := o.self.longest(o.Span, func(r *account.Placed) bool { return linked(r) && microphone.on(r) })
	// An encoder sends at its full rate for a moment as it starts.
	if on.Length() >= lastingMs && !o.self.ever(clock.Span{From: on.From + handOverMs, To: o.Span.To}, sounded) {
		o.note(verdict.SilentMicrophone, on, silentWords(o.self, on), verdict.OfNotHeard)
	}
}

// notForwarded observes a device that sent to the relay while others were in the room, none of whom took it in.
func (o *observer) notForwarded(d device, answers verdict.Complaint) error {
	sending := o.self.longest(o.Span, func(r *account.Placed) bool { return linked(r) && d.packets(r) > 0 })
	if sending.Length() < unforwardedMs {
		return nil
	}
	audience, err := o.room.Audience()
	taken := func(s window.Series) bool { return s.From == o.Participant && s.Kind == d.kind }
	if err != nil || slices.ContainsFunc(audience, taken) {
		return err
	}
	others, err := o.room.Reports(sending)
	for _, a := range o.self.accounts {
		for i := range a.Reports {
			if sending.Contains(a.Reports[i].At.End) {
				others--
			}
		}
	}
	if err == nil && int64(others)*report.DefaultDur >= lastingMs {
		o.note(verdict.NotForwarded, sending, notForwardedWords(o.self, d, sending), answers)
	}
	return err
}
