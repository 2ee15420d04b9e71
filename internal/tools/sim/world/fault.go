package world

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
)

// Site is where a fault sits.
type Site uint8

// The sites. Those up to Decoder belong to people, and the rest to relays.
const (
	Uplink   Site = iota
	Downlink      // several people who share it are an office
	Access        // the link, both ways
	Encoder
	Decoder
	RelayOut     // all that the relay sends to its own clients
	RelayForward // all that it sends, to other relays too
	RelayDown    // all that it sends and receives
	Ingress      // one sender's tracks, as their own relay takes them in; it answers their checks
	Producer     // one sender's tracks, as their own relay hands them on
	Link         // what Peer sends to Relay
	LinkBoth     // the same, both ways
	Feed         // one sender's tracks, as Relay hands them to its clients
)

// Effect is what a fault does.
type Effect uint8

// The effects.
const (
	Loss        Effect = iota // Permille of packets are dropped
	Cap                       // Permille of the traffic fits, behind a queue of Queue ms
	Blackout                  // nothing gets through; at an Encoder, the app has crashed
	Stall                     // a device handles pictures only in fits and starts
	Dead                      // a microphone or camera gives nothing
	Undecodable               // packets arrive, but no key frame
	Trickle                   // a link carries speech, but only a few frames a second; a device makes or decodes only so many
	Squeeze                   // an uplink's queue of Queue ms overflows, and the encoder then fits by keeping Permille of its frames
	Stutter                   // a camera hands over no frame for Permille ms in each Burst ms
	Garbled                   // whole frames arrive, and none can be decoded
	Hold                      // all packets wait for Permille ms in each Burst ms, and none is lost
	DropLayer                 // an uplink narrows, and the encoder stops the layer that the Viewers are sent
	Throttle                  // a relay asks a sender for a few frames a second, on behalf of one slow viewer
	Jam                       // a TCP connection stands still for up to Permille ms in each Burst ms, and then delivers all that waited
)

// Queues reports whether packets wait in line behind the effect.
func (e Effect) Queues() bool { return e == Cap || e == Trickle || e == Squeeze }

// Fault is one thing going wrong for a time.
type Fault struct {
	Site   Site
	Effect Effect
	Span
	Key      dice.Key
	Permille int64
	// Burst is how long, in ms, losses stay together. Zero is independent loss.
	// For a Stall, it is the time from one start to the next.
	Burst int64
	Queue int64
	// Adapts is how long, in ms, a sender or a relay takes to fit under the cap. Zero is never.
	Adapts int64
	// Spares is the permille of its clients that a relay's fault leaves alone.
	Spares      int64
	Who         []*Person
	Relay, Peer string
	// Track and Viewers, if set, are the only track and the only viewers that it concerns.
	Track   *Track
	Viewers []*Person
	// MediaOnly says that reports get through all the same.
	MediaOnly bool
	// Unprovable says that the reports point to it at best, so that inconclusive is a right answer too.
	Unprovable bool
	// Cohort, if set, names the one cause behind many people's faults, such as their provider.
	Cohort string
	// Client, if set, is the only one whom a relay's fault concerns. The relay fails its others too, each at another time.
	Client *Person
	// Inward says that a whole relay's fault takes only what its clients send to it.
	Inward bool
	// AnswersChecks says that a relay which never lets a client connect does answer its checks, as when the encryption handshake fails.
	AnswersChecks bool
	// Reconnects, if set, is the only client that a relay's Blackout concerns. It has no connection for that time.
	Reconnects *Person
	// Unlists is the time for which the relay has taken the tracks behind the fault away, so that no report lists them.
	Unlists Span
	// Twice says that a relay loses packets on their way in, and others on their way out to each of its clients.
	// Of an uplink's loss, it says that a relay's would be so, and can therefore be told from it.
	Twice bool
}

// AnyFault draws the strength of a fault that people will notice.
func AnyFault(d *dice.Dice, site Site, effect Effect, span Span) *Fault {
	f := &Fault{Site: site, Effect: effect, Span: span, Key: d.Key()}
	switch effect {
	case Loss:
		f.Permille, f.Burst = d.Between(250, 600), dice.Pick[int64](d, 0, 0, 60, 100)
	case Cap:
		f.Permille, f.Queue = d.Between(80, 350), d.Between(250, 950)
		if site <= Downlink && d.Chance(300) {
			f.Adapts = d.Between(3000, 7000)
		}
	case Trickle:
		f.Permille, f.Queue = d.Between(10, 40), d.Between(150, 350)
	case Squeeze:
		f.Permille, f.Queue = dice.Pick(d, d.Between(30, 130), d.Between(30, 270), d.Between(130, 1000)), d.Between(400, 900)
	case Stutter:
		f.Permille, f.Burst = d.Between(220, 400), d.Between(800, 1600)
	case Hold:
		f.Permille, f.Burst = d.Between(340, 600), d.Between(1800, 3200)
	case Jam:
		f.Permille = dice.Pick(d, d.Between(900, 1800), d.Between(2000, 4000), d.Between(3000, longestJam))
		f.Burst = f.Permille + d.Between(1500, 9000)
	case DropLayer:
		f.Queue = d.Between(0, 300)
	case Stall:
		f.Burst = dice.Pick(d, d.Between(330, 600), d.Between(900, 2600), d.Between(900, 2600), span.Length())
	}
	return f
}

// Inject adds a fault to the room.
func (r *Room) Inject(f *Fault) *Fault {
	if f.Site > Decoder {
		r.Faults = append(r.Faults, f)
		return f
	}
	for _, p := range f.Who {
		p.Faults = append(p.Faults, f)
	}
	return f
}

// Leg is a part of the way from a sender to a viewer.
type Leg uint8

// The legs, in order.
const (
	Missed    Leg = iota // the fault is not on the way
	Source               // the sender's device
	FirstHop             // to the sender's relay, which tells the sender what was lost
	MiddleHop            // between relays
	LastHop              // from the viewer's relay
	Sink                 // the viewer's device
)

// Leg says where the fault lies on the way from one person to another.
func (f *Fault) Leg(from, to *Person) Leg {
	switch {
	case f.Viewers != nil && !slices.Contains(f.Viewers, to):
		return Missed
	case f.Site == Encoder && slices.Contains(f.Who, from):
		return Source
	case f.HitsUplink(from), f.Site == Ingress && slices.Contains(f.Who, from):
		return FirstHop
	case f.HitsDownlink(to):
		return LastHop
	case f.Site == Decoder && slices.Contains(f.Who, to):
		return Sink
	case f.Site <= Decoder:
		return Missed
	}
	near, far := from.RelayAt(f.From), to.RelayAt(f.From)
	inward := near == f.Peer && far == f.Relay
	switch {
	case f.Site == RelayForward && f.serves(from) && (far != f.Relay || f.Spares == 0),
		f.Site == Producer && slices.Contains(f.Who, from),
		f.Site == Link && inward,
		f.Site == LinkBoth && (inward || near == f.Relay && far == f.Peer),
		f.Site == Feed && far == f.Relay && slices.Contains(f.Who, from):
		return MiddleHop
	}
	return Missed
}

// HitsUplink reports whether the fault lies between p and their relay.
func (f *Fault) HitsUplink(p *Person) bool {
	if f.Site == RelayDown {
		return f.serves(p)
	}
	return (f.Site == Uplink || f.Site == Access) && slices.Contains(f.Who, p)
}

// HitsDownlink reports whether the fault lies between p's relay and p.
func (f *Fault) HitsDownlink(p *Person) bool {
	if f.Site == RelayOut || f.Site == RelayForward || f.Site == RelayDown {
		return !f.Inward && f.serves(p)
	}
	return (f.Site == Downlink || f.Site == Access) && slices.Contains(f.Who, p)
}

// serves reports whether p is on the part of the relay that fails.
func (f *Fault) serves(p *Person) bool {
	if only := cmp.Or(f.Reconnects, f.Client); only != nil {
		return p == only
	}
	return p.RelayAt(f.From) == f.Relay && (f.Spares == 0 || !(f.Key ^ p.Key).Chance(f.Spares))
}

// felt is the time for which p suffers the fault: moving to another relay ends it.
func (f *Fault) felt(p *Person) Span {
	if f.Site > Decoder && p.Move != nil && p.Relay == f.Relay && f.Contains(p.Move.At) {
		return Span{f.From, p.Move.At}
	}
	return f.Span
}

// How long, in ms, a fault or spell shows after its end.
const (
	decoderTail = 6000
	encoderTail = 40_000 // a congestion controller climbs back slowly
)

// Wake is the fault's span and the time after it in which it still shows.
func (f *Fault) Wake() Span {
	if (f.Site == Uplink || f.Site == Access || f.Site == RelayDown) && f.Effect != Blackout && f.Effect != Trickle {
		return f.Widen(0, encoderTail)
	}
	return f.Widen(0, decoderTail)
}

// exposure is a fault as one track meets it.
type exposure struct {
	*Fault
	leg Leg
	on  Span
	// key is the same for all who see the same packets dropped.
	key dice.Key
}

func expose(f *Fault, track *Track, viewer *Person) exposure {
	e := exposure{Fault: f, leg: f.Leg(track.Sender, viewer), on: f.felt(track.Sender), key: f.Key ^ track.Key}
	if f.Track != nil && f.Track != track {
		e.leg = Missed
	}
	if e.leg >= LastHop {
		e.on, e.key = f.felt(viewer), e.key.With(int64(viewer.Key))
	} else if e.leg != Missed && f.HitsDownlink(viewer) {
		e.on.To = max(e.on.To, f.felt(viewer).To)
	}
	return e
}

// appendExposures adds each place at which the track meets the fault on its way to the viewer.
func appendExposures(list []exposure, f *Fault, track *Track, viewer *Person) []exposure {
	e := expose(f, track, viewer)
	if e.leg == Missed {
		return list
	}
	list = append(list, e)
	if f.Twice && e.leg == FirstHop && f.HitsDownlink(viewer) {
		e.leg, e.key = LastHop, e.key.With(int64(viewer.Key))
		list = append(list, e)
	}
	return list
}

// renumbered reports whether the relay numbers its packets on from where it stopped, so that none looks lost.
func (f *Fault) renumbered() bool {
	return f.Track != nil || f.Viewers != nil || f.Reconnects != nil || f.Site == Ingress
}

// drops reports whether the audio packet of time t never arrives, or too late to be played.
func (e *exposure) drops(t int64) bool {
	switch e.Effect {
	case Loss, Trickle:
		return e.key.With(t / max(e.Burst, tick)).Chance(e.Permille)
	case Squeeze:
		return e.overflows(t) && e.key.With(t/tick).Chance(overflowLoss)
	case Cap:
		return e.key.With(t / tick).Chance(170 - e.Permille/4)
	}
	return e.Effect == Blackout
}

// active reports whether the fault does harm at time t.
func (e *exposure) active(t int64) bool {
	return e.on.Contains(t) && (e.Adapts == 0 || t < e.From+e.Adapts)
}
