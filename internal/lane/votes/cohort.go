package votes

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/report"
)

const (
	// Each sheet of cohorts' marks is sealed as a block of a made-up lane for its seconds. Those lanes follow the relays'.
	firstSheetLane = firstLane + firstLane/2
	// cohortSeats weighs the cohorts' trouble against a relay's, as it is that of all the shard's sessions.
	cohortSeats = 5 * relaySeats
)

// Tagged is a session that has tags. Those are read only if its mark's sheet does not list them yet, as that is three waits for memory.
type Tagged struct {
	Slot    uint32
	Profile cohort.Profile
	// Roster has the session under Number. It may only grow until the next Flush.
	Number uint32
	Roster *roster.Roster
}

type pendingMark struct {
	cohort.Hashed
	number uint32
	roster *roster.Roster
}

// Mark adds what a new report of some second shows of its session's cohorts, as of the next Flush.
func (v Voter) Mark(c *Cursor, who Tagged, second int64, flags cohort.Flags) {
	b := v.book
	if b == nil {
		return
	}
	b.noteUnflushed()
	b.pendingMarks = append(b.pendingMarks, pendingMark{number: who.Number, roster: who.Roster})
	m := &b.pendingMarks[len(b.pendingMarks)-1]
	m.Slot, m.Relay, m.RelayHash, m.Profile, m.Second, m.Flags = who.Slot, c.relay, c.relayHash, who.Profile, second, flags
	v.noteMark(&m.Mark)
	b.marks.Fetch(&m.Hashed)
}

// noteMark gives a mark its lane and lateness, and notes what it may change.
func (v Voter) noteMark(m *cohort.Mark) {
	b := v.book
	var came lateness
	if b.furthest.isLate(m.Second) { // a live report is spared the look-up of its relay
		came = b.latenessOn(b.named(m.Relay), m.Second)
	}
	m.Lane, m.Behind = v.lane, came.behind
	if came.late || v.added && b.beforeBeginning(m.Second) {
		m.Behind = cohort.Late
	}
	if m.Behind != 0 && (m.Relay == "" || m.Flags&cohort.Sending != 0) {
		// Any other report is also a vote, which has noted the change.
		b.extend(&b.lateRelay, Source{Relay: incident.Cohorts.Relay}, relayvote.Seconds{First: m.Second, Next: m.Second + 1}.Span())
	}
	if m.Flags.Troubled() {
		v.NoteCohortTrouble(m.Second)
	}
}

// NoteCohortTrouble notes that a session with tags was in trouble in some second.
func (v Voter) NoteCohortTrouble(second int64) {
	v.book.noteTrouble(TroubleKey{Relay: incident.Cohorts.Relay}, second, relaysign.Harm{Seconds: 1}, Reporter{Seated: cohortSeats}, true)
}

// flushMarks runs under mu.
func (b *Book) flushMarks() {
	sheets := len(b.marks)
	for i := range b.pendingMarks {
		m := &b.pendingMarks[i]
		b.marks.AddHashed(&m.Hashed, func() report.Tags { return m.roster.Tags(m.number) })
	}
	b.grown += (len(b.marks)-sheets)*sheetBytes + len(b.pendingMarks)*markBytes
	clear(b.pendingMarks)
	b.pendingMarks = b.pendingMarks[:0]
}

// Sheets returns the marks that are in memory. The rest are in the blocks of SheetLanes, up to a log index.
func (b *Book) Sheets() (sheets []cohort.Sheet, sealed uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Concat(b.sealingMarks, b.marks.Sheets()), b.sealed
}

// SheetLanes returns the made-up lanes whose blocks hold the marks of some seconds.
func SheetLanes(seconds relayvote.Seconds) (lanes []uint64) {
	for sheet := max(0, seconds.First) / cohort.SheetSeconds; sheet*cohort.SheetSeconds < seconds.Next; sheet++ {
		lanes = append(lanes, firstSheetLane+uint64(sheet))
	}
	return lanes
}

func (s *Sealed) sheetBlocks() (blocks []Block) {
	for _, sheet := range s.marks {
		blocks = append(blocks, Block{Lane: SheetLanes(sheet.Seconds())[0], Span: sheet.Seconds().Span(), Bytes: sheet.Append(nil)})
	}
	return blocks
}

// Legible reports whether the layout's reports can show anything.
func (c *Cursor) Legible() bool { return c.legible }
