package votes

import (
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
)

const (
	// PeriodMs is the most time that one note of a change is for, and that one made-up lane of votes holds.
	PeriodMs = periodSeconds * 1000
	// A trouble's count of reports starts at its number times 2^countBits, and the numbers repeat after 2^numberBits.
	// No two troubles of a key then have the same count, so a judgement settles only the one that it saw.
	countBits, numberBits = 32, 30
)

// placeOf returns the key of a change's note. Changes that are far apart have notes of their own,
// so that each can have every slice that it bears on judged again.
func placeOf(source Source, span clock.Span) Source {
	if source != (Source{}) {
		source.period = span.From / PeriodMs
	}
	return source
}

// Moved notes that a report was placed anew, at or from a time behind its lane's watermark.
func (v Voter) Moved(end int64) { v.Late(end) }

// ErasedLane notes that the votes which a lane cast during a span no longer count.
// The latest come first, as one stray timestamp can stretch the span back over the whole retention.
func (b *Book) ErasedLane(lane uint64, span clock.Span) {
	for !span.Empty() {
		from := max(span.From, (span.To-1)/PeriodMs*PeriodMs)
		b.noteChange(Source{Lane: lane}, clock.Span{From: from, To: span.To})
		span.To = from
	}
}

// Reopen has a slice judged again, whatever its signs say.
func (b *Book) Reopen(key TroubleKey) {
	b.troublesMu.Lock()
	defer b.troublesMu.Unlock()
	// As broad harm it has no weight, and so waits for the slices that show trouble.
	b.trouble(key).Signs.Add(0, true, true)
}

// ReportsIn returns how many reports a trouble's count stands for.
func ReportsIn(count int) int { return int(int64(count) & (1<<countBits - 1)) }

func (b *Book) newSigns() incident.Signs {
	b.serial++
	return signsNumbered(b.serial)
}
