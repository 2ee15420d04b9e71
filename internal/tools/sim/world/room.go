// Package world is the physics of a live video room: encoders, links, relays,
// decoders and clocks, and the reports that the clients write about them.
//
// It knows nothing of how reports are judged. All times are true Unix
// milliseconds unless they say otherwise. A Room is built once and then only
// read, so any number of Streams may run over it at once.
package world

import (
	"iter"
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/report"
)

// Span is the time from From up to but not including To.
type Span struct{ From, To int64 }

// Contains reports whether t lies in the span.
func (s Span) Contains(t int64) bool { return s.From <= t && t < s.To }

// Length is the span's length in milliseconds.
func (s Span) Length() int64 { return max(0, s.To-s.From) }

// Intersect returns the time in both spans.
func (s Span) Intersect(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Overlaps reports whether the spans share any time.
func (s Span) Overlaps(o Span) bool { return s.Intersect(o).Length() > 0 }

// Widen returns the span with more time before and after it.
func (s Span) Widen(before, after int64) Span { return Span{s.From - before, s.To + after} }

// Room is a set of people, and what goes wrong between them.
type Room struct {
	ID       string
	Software Software
	Backlog  Backlog
	// Stage holds the sessions that send. Everyone else receives all their tracks.
	Stage []*Person
	// Present yields every session, the stage first, that is in the room at time t.
	Present func(t int64) iter.Seq[*Person]
	// Faults holds the faults of relays. People hold their own.
	Faults []*Fault
	// Neighbours, if set, yields the other rooms on a relay. They hold the same Fault where one reaches them too.
	Neighbours func(relay string) iter.Seq[*Room]
	// Memo, if set, makes the reports of a large audience cheaper to write.
	Memo *Memo
}

// Software is what differs between makes of relay.
type Software struct {
	// KeyFrameWait is the longest wait for a key frame after an outage, in ms.
	KeyFrameWait int64
	// Replays says that the relay resends a viewer's whole backlog after an outage.
	Replays bool
	// BooksGaps says that the audio packets of an outage are booked as lost once it ends.
	BooksGaps bool
	// RepairsFirst says that the relay tells a sender only of video loss that it could not repair.
	RepairsFirst bool
	// DropsSilence says that the relay withholds the packets that tell a decoder that the sender is silent.
	DropsSilence bool
	// MirrorsLoss says that the relay tells a sender of its worst listener's lost speech, as mediasoup does to make it add error correction.
	MirrorsLoss bool
	// SpeechReportGap is the ms between the relay's receiver reports on speech, if that is more than a second.
	SpeechReportGap int64
}

// Captured is the relay behind the real-browser captures.
var Captured = Software{KeyFrameWait: 3000, Replays: true}

// AnySoftware draws a make of relay.
func AnySoftware(d *dice.Dice) Software {
	if d.Chance(400) {
		return Captured
	}
	return Software{KeyFrameWait: d.Between(200, 3000), Replays: d.Chance(300), BooksGaps: d.Chance(500), RepairsFirst: d.Chance(500)}
}

// Person is one session: a participant on one device.
type Person struct {
	report.Session
	Key dice.Key
	// Leaves is when the session ends. It then sends its last report, unless it Crashes.
	Leaves  int64
	Crashes bool
	// Rough says that the link has harmless jitter and stray loss, as Wi-Fi does.
	Rough bool
	// Stubborn says that the sender keeps its bitrate when packets or feedback go missing.
	Stubborn bool
	// Hasty says that the sender cuts its bitrate at the first lost packets, as others do only behind a cap.
	Hasty bool
	// Straggles says that all reports come 30 to 90 s late, in batches.
	Straggles bool
	// Unsubscribes says that a paused track is left out of the reports.
	Unsubscribes bool
	// Current says that the client sends the report fields that release 1.0.0 did not have.
	Current bool
	// UnsignedLoss says that the browser reads a negative count of lost packets as an unsigned number.
	UnsignedLoss bool
	Lies         Lie
	Traits       Traits
	// Interval is the ms between reports, if not a second.
	Interval int32
	Lacks    Fields
	RTT      int64
	Relay    string
	Clock    Clock
	Tracks   []*Track
	Faults   []*Fault
	Spells   []Spell
	Move     *Move
}

// Move is a change of relay within a session.
type Move struct {
	At int64
	To string
}

// NewPerson returns a healthy session in a current Chromium, whose clock is off by up to 3 s.
func NewPerson(key dice.Key, session report.Session, relay string, leaves int64) *Person {
	traits := anyTraits(key.With(keyTraits))
	session.Tags = traits.Tags()
	return &Person{
		Session: session, Key: key, Leaves: leaves, Relay: relay, RTT: key.With(keyRTT).Between(16, 90),
		Traits: traits,
		Clock:  Clock{Offset: key.With(keyOffset).Between(-3000, 3000), DriftPPM: key.With(keyDrift).Between(-30, 30)},
	}
}

// Stay is the session's time in the room.
func (p *Person) Stay() Span { return Span{p.JoinedAt, p.Leaves} }

// RelayAt is the relay that the session is attached to at time t.
func (p *Person) RelayAt(t int64) string {
	if p.Move != nil && t >= p.Move.At {
		return p.Move.To
	}
	return p.Relay
}

// Fields is a set of report fields that a browser may not give.
type Fields uint16

// The fields that some browsers lack.
const (
	FreezeCounters Fields = 1 << iota
	Concealment
	SilentConcealment
	FramesReceived
	Limited
	SenderLost
	RoundTrip
	UplinkRate
	Jitter
	ReceivedLost
	AllCounters // of received tracks: all but packets, and together with Jitter those too
)

// Track is one stream of sound or pictures.
type Track struct {
	ID     string
	Kind   report.Kind
	Sender *Person
	Key    dice.Key
	// FPS is frames a second, which for audio are packets.
	FPS  int64
	Kbps int64
	// DTX says that silence is sent as a few packets a second.
	DTX bool
	// Published, if set, is the only time for which the track exists.
	Published Span
	// Layers, if set, says that the sender counts each spatial layer of a picture as a frame.
	Layers *Layers
}

// ends is when the track stops for good.
func (tr *Track) ends() int64 {
	if tr.Published == (Span{}) {
		return tr.Sender.Leaves
	}
	return min(tr.Sender.Leaves, tr.Published.To)
}

// Publish adds a track to what p sends. A room with the rates of the captures has fps 50 and 33 kbps for audio.
func (p *Person) Publish(kind report.Kind, fps, kbps int64) *Track {
	suffix := [...]string{report.Audio: "-mic", report.Video: "-cam", report.Screen: "-screen"}[kind]
	t := &Track{ID: p.Participant + suffix, Kind: kind, Sender: p, Key: p.Key.Named(suffix), FPS: fps, Kbps: kbps}
	p.Tracks = append(p.Tracks, t)
	return t
}

// Spell is a time in which a person or their app does something that is no fault.
type Spell struct {
	Kind SpellKind
	Span
	// Track is the track concerned. Nil is every video track.
	Track *Track
}

// SpellKind says what happens in a Spell.
type SpellKind uint8

// What a sender does to a track, and then what a viewer does.
const (
	Muted  SpellKind = iota // the track is disabled: black frames, or silence
	Off                     // the track is detached: nothing is sent
	Silent                  // nobody speaks
	Still                   // the screen does not change, so next to no frames are sent

	Hidden      // the tab is in the background and its video is not decoded
	Throttled   // the same, and its timers run once a minute
	Paused      // the app does not receive the track
	LowLayer    // the relay forwards a smaller simulcast layer
	LowestLayer // the same, with a quarter of the frames
	Asleep      // the device sleeps
	Offline     // reports are held back until the spell ends
	Dropping    // reports are written, but never sent
)

// spell returns the spell of this kind that p is in at time t, if any.
func (p *Person) spell(kind SpellKind, track *Track, t int64) *Spell {
	for i := range p.Spells {
		if s := &p.Spells[i]; s.Kind == kind && s.Contains(t) && s.concerns(track) {
			return s
		}
	}
	return nil
}

// wasIn reports whether p is in a spell of this kind for any of the span.
func (p *Person) wasIn(kind SpellKind, track *Track, span Span) bool {
	return slices.ContainsFunc(p.Spells, func(s Spell) bool { return s.Kind == kind && s.Overlaps(span) && s.concerns(track) })
}

func (s *Spell) concerns(track *Track) bool {
	return track == nil || s.Track == track || s.Track == nil && track.Kind != report.Audio
}

// What keys are drawn for, under a person, a track or a fault.
const (
	keyRTT = -1000 - iota
	keyOffset
	keyDrift
	keyPhase
	keyExchange
	keyLag
	keyWait
	keyFade
	keyStall
	keyShock
	keyBatch
	keyTraits
)
