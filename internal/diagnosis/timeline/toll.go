package timeline

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// mostTagValues is more than there are providers in a worldwide audience. A tag with more values is only named.
const mostTagValues = 20_000

// TollQuestion asks a lane who was hit in a span: how long its sessions watched, and what they lost to each of some faults.
// The windows nominate times and sessions (nominate.go), the rules' reader says what those lost (readings.go), and a fault.Contest says to what.
type TollQuestion struct {
	// Span is the time that counts, and Grid the steps, which cover it.
	Span    clock.Span
	Grid    Grid
	Streams []Aired
	Faults  []fault.Fault
	// Senders has their encoded accounts, for each of the Parts.
	Senders [][]byte `cbor:",omitempty"`
	// Everybody nominates all of every session, as some trouble leaves no sign in the windows.
	Everybody bool `cbor:",omitempty"`
	// Budget is how many seconds of tracks a lane may read. If more are nominated, sessions that look alike share readings.
	Budget int64 `cbor:",omitempty"`
	// Victims asks for those who lost time to the first fault, in place of all the totals.
	Victims bool
	// Page narrows the Victims to those in some of each lane's slots. Every session there that the first fault can have reached is then read.
	Page *Page `cbor:",omitempty"`
	// Unlisted asks for only what sessions lost while they listed no track, and the totals may then lack those who lost nothing.
	// A lane of release 5.0.0 knows it by its old name.
	Unlisted bool `cbor:"Reconnections,omitempty"`
	// Watched has, for some of an earlier answer's Streamless, when their sessions in all lanes listed streams.
	Watched map[string][]clock.Span `cbor:",omitempty"`
}

// Page is the slots from First up to Next.
type Page struct{ First, Next int }

// Aired is a stream, and what its sender says of it.
type Aired struct {
	Stream  window.Stream
	Airtime episode.Airtime
}

// Totals is how some sessions fared.
type Totals struct {
	// Sessions reported in the span, and Affected of them lost time.
	Sessions int `json:"sessions" cbor:"1,keyasint"`
	Affected int `json:"affected_sessions" cbor:"2,keyasint"`
	// WatchedMs is the time in which they took in any stream or could not connect, and LostMs the part in which picture or speech was missing or broke up.
	WatchedMs int64 `json:"watched_ms" cbor:"3,keyasint"`
	LostMs    int64 `json:"lost_ms" cbor:"4,keyasint"`
}

// Plus adds other sessions.
func (t Totals) Plus(o Totals) Totals {
	return Totals{t.Sessions + o.Sessions, t.Affected + o.Affected, t.WatchedMs + o.WatchedMs, t.LostMs + o.LostMs}
}

// Toll answers a TollQuestion. Those of a room's lanes add up in any order.
type Toll struct {
	All Totals
	// People has a hash of each session's participant, and Affected of those that lost time. A person's sessions may be in several lanes.
	People, Affected []uint64
	// WatchedMs and LostMs are by step, and Hit counts the sessions that lost time in each.
	WatchedMs, LostMs []int64
	Hit               []int
	// Estimated says that some sessions shared a reading, or that a lane of another release may have counted in its own way.
	Estimated bool
	// ByFault has only the sessions affected and their lost time: for each fault, and then for all other trouble, a private fault's too.
	ByFault []Totals
	ByTag   map[string]*TagToll
	Victims []Victim
	// Unconnected answers a question on the Unlisted. It is in order of time.
	Unconnected []Attempts `cbor:",omitempty"`
	// Streamless has the sessions that were read to have lost time with no connection, and those times. Their people may have watched in other lanes.
	Streamless []Victim `cbor:",omitempty"`
	// Slots answers a question with a Page. It is how many the fullest lane has. People then has those of the page who watched or were hit.
	Slots int `cbor:",omitempty"`
}

// TagToll is the totals of each value of a tag, unless there are too many.
type TagToll struct {
	Values  map[string]Totals
	TooMany bool
}

// Victim is a session that lost time to a fault.
type Victim struct {
	_           struct{} `cbor:",toarray"`
	Participant string
	Lost        []clock.Span
}

// Merge adds the toll of other lanes. It may keep parts of it.
func (t *Toll) Merge(o *Toll) {
	t.All, t.Estimated, t.Slots = t.All.Plus(o.All), t.Estimated || o.Estimated, max(t.Slots, o.Slots)
	if t.Hit == nil {
		t.Hit = o.Hit
	} else {
		add(t.Hit, o.Hit)
	}
	t.People, t.Affected, t.Victims = append(t.People, o.People...), append(t.Affected, o.Affected...), append(t.Victims, o.Victims...)
	t.Streamless = append(t.Streamless, o.Streamless...)
	for _, attempts := range o.Unconnected {
		t.addAttempts(attempts)
	}
	for step := range o.WatchedMs {
		t.WatchedMs[step] += o.WatchedMs[step]
		t.LostMs[step] += o.LostMs[step]
	}
	for i := range o.ByFault {
		t.ByFault[i] = t.ByFault[i].Plus(o.ByFault[i])
	}
	for key, theirs := range o.ByTag {
		ours := t.tag(key)
		if theirs.TooMany {
			*ours = *theirs
		}
		for value, totals := range theirs.Values {
			ours.add(value, totals)
		}
	}
}

func (t *Toll) tag(key string) *TagToll {
	if t.ByTag == nil {
		t.ByTag = map[string]*TagToll{}
	}
	if t.ByTag[key] == nil {
		t.ByTag[key] = &TagToll{Values: map[string]Totals{}}
	}
	return t.ByTag[key]
}

// AddTags counts some sessions under each of their tags.
func (t *Toll) AddTags(tags report.Tags, totals Totals) {
	for key, value := range tags.All() {
		if value != "" {
			t.tag(key).add(value, totals)
		}
	}
}

func (t *TagToll) add(value string, totals Totals) {
	if t.TooMany {
		return
	}
	t.Values[value] = t.Values[value].Plus(totals)
	if len(t.Values) > mostTagValues {
		*t = TagToll{TooMany: true}
	}
}

// Distinct counts the different ones among some hashes. It reorders them.
func Distinct(hashes []uint64) int {
	slices.Sort(hashes)
	return len(slices.Compact(hashes))
}

// Loser is a person who lost time to a fault.
type Loser struct {
	Participant string
	LostMs      int64
}

// Losers returns the victims by participant, in order. Time that a person lost on two devices at once counts once.
func (t *Toll) Losers() (losers []Loser) {
	slices.SortFunc(t.Victims, func(a, b Victim) int { return cmp.Compare(a.Participant, b.Participant) })
	var lost []clock.Span
	for i, v := range t.Victims {
		lost = append(lost, v.Lost...)
		if i+1 == len(t.Victims) || t.Victims[i+1].Participant != v.Participant {
			losers, lost = append(losers, Loser{v.Participant, episode.Covered(lost)}), lost[:0]
		}
	}
	return losers
}
