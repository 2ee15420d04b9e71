package lane

import (
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/report"
)

// form is a layout, with what each of its rows needs beside it in memory. It fills three cache lines.
type form struct {
	// outline is the layout, but without its received tracks if there are more than keptTracks.
	outline *report.Layout
	hash    uint64
	sieve   report.Sieve
	// number is the layout's index in the stretch with this serial.
	stretch, number uint32
	vote            votes.Cursor
	// The first sentColumns of a row's columns hold all that is on its sent tracks. It is 0 if there are none.
	columns, sentColumns uint16
	received             uint16 // tracks
	used                 bool   // while forms are pruned
	space                [81]byte
}

// usualFormBytes is as much of a form as a layout of ten tracks fills.
const usualFormBytes = 176

// A parsed track takes five times its bytes, and in a gallery everybody has a layout of their own, with all the others' tracks.
// A healthy report needs none of them. So a long list is parsed again for trouble, for a question and for the seal.
const keptTracks = 16

func outlineOf(layout *report.Layout) *report.Layout {
	if len(layout.Shape.Received) <= keptTracks {
		return layout
	}
	outline := *layout
	outline.Shape.Received = nil
	return &outline
}

// layout returns the whole layout, which the caller may keep.
func (f *form) layout() *report.Layout {
	if f.received <= keptTracks {
		return f.outline
	}
	return f.layoutIn(new(report.Layout))
}

// layoutIn returns the whole layout, which is valid until the next call with the same memory.
func (f *form) layoutIn(memory *report.Layout) *report.Layout {
	if f.received <= keptTracks {
		return f.outline
	}
	if memory.Encoded != f.outline.Encoded {
		memory.ParseAgain(f.outline)
	}
	return memory
}

// columnsToCount is how many of a row's first values its votes need.
func (f *form) columnsToCount(plain bool) int {
	if plain {
		return int(f.sentColumns)
	}
	return int(f.columns)
}

// forms is the layouts that a lane's sessions use, by their bytes.
type forms map[string]*form

func (f *forms) intern(encoded []byte) (*form, error) {
	if known := (*f)[string(encoded)]; known != nil {
		return known, nil
	}
	layout, err := report.ParseLayout(encoded)
	if err != nil {
		return nil, err
	}
	if *f == nil {
		*f = forms{}
	}
	fresh := &form{outline: outlineOf(layout), received: uint16(len(layout.Shape.Received)), hash: layout.Hash, vote: votes.CursorOf(layout), columns: uint16(layout.Columns), sentColumns: uint16(layout.SentColumns())}
	fresh.sieve, (*f)[layout.Encoded] = summary.PlainSieve(layout, fresh.space[:]), fresh
	return fresh, nil
}

// prune forgets the layouts that none of the sessions has now.
func (f forms) prune(sessions []session) {
	for i := range sessions {
		if current := sessions[i].form; current != nil {
			current.used = true
		}
	}
	for encoded, known := range f {
		if !known.used {
			delete(f, encoded)
		}
		known.used = false
	}
}

// Hear says that a session is sending rows, and reports whether their layout is known as its latest.
//
// The layout of one that was silent for the lateness allowance is forgotten. Every replica
// goes by that rule, and so need not keep the layouts of those that have departed.
func (l *Lane) Hear(slot uint32, layoutHash uint64) (known bool) {
	s := &l.sessions[l.seatOf(slot)]
	if s.heard < l.time.Overdue {
		wasActive := s.idleAt() > l.time.Overdue
		s.form, s.heard = nil, l.logTime
		if !wasActive {
			l.countIfActive(s)
		}
	}
	s.heard = l.logTime
	return s.form != nil && s.form.hash == layoutHash
}

// SetLayout names the layout of the rows that the session saves next.
func (l *Lane) SetLayout(slot uint32, encoded []byte) error {
	current, err := l.forms.intern(encoded)
	if err == nil {
		l.sessions[l.seatOf(slot)].form = current
	}
	return err
}
