package recording

import (
	"strconv"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/report"
)

// template is the JSON of the reports that differ only in their numbers. Filling it in takes a fifth of the time of marshalling one.
type lineTemplate struct {
	gaps []gap
	end  []byte
}

// gap is some text, and the index of the number that follows it.
type gap struct {
	text   []byte
	number int
}

// outline is all that decides a template.
type outline struct {
	layout       string
	exchanges    int // -1 if there is no list
	hidden, last report.Flag
	hasDur       bool
}

func outlineOf(layout *report.Layout, row *report.Row) outline {
	o := outline{layout.Encoded, len(row.Clock()), row.Hidden, row.Last, row.Dur.Known()}
	if row.Clock() == nil {
		o.exchanges = -1
	}
	return o
}

// numbersOf lists a row's numbers. The values come first, where their layout's Shape expects them.
func numbersOf(dst []report.Num, row *report.Row) []report.Num {
	dst = append(append(dst, row.Values...), report.N(row.Seq), report.N(row.T), row.Dur)
	for _, e := range row.Clock() {
		dst = append(dst, report.N(e.Sent), report.N(e.Server), report.N(e.Received))
	}
	return dst
}

// newLineTemplate marshals a report in which each number is its own index, and cuts the numbers out.
// So a template cannot come to differ from a report's JSON. It starts after the opening brace, and ends before the closing one.
func newLineTemplate(layout *report.Layout, row *report.Row) (*lineTemplate, error) {
	r, next := layout.Shape, int64(layout.Columns)
	r.Seq, r.T, r.Hidden, r.Last = next, next+1, row.Hidden, row.Last
	if row.Dur.Known() {
		r.Dur = report.N(next + 2)
	}
	if row.Clock() != nil {
		r.Clock = make([]report.Exchange, len(row.Clock()))
	}
	for i := range r.Clock {
		first := next + 3 + 3*int64(i)
		r.Clock[i] = report.Exchange{Sent: first, Server: first + 1, Received: first + 2}
	}
	text, err := json.Marshal(&r)
	if err != nil {
		return nil, err
	}
	text = text[1 : len(text)-1]
	s, from, quoted := new(lineTemplate), 0, false
	for at := 0; at < len(text); at++ {
		switch c := text[at]; {
		case c == '\\':
			at++
		case c == '"':
			quoted = !quoted
		case !quoted && c >= '0' && c <= '9':
			if at > from {
				s.gaps = append(s.gaps, gap{text: text[from:at]})
			}
			g := &s.gaps[len(s.gaps)-1]
			g.number, from = 10*g.number+int(c-'0'), at+1
		}
	}
	s.end = text[from:]
	return s, nil
}

func (s *lineTemplate) fill(dst []byte, numbers []report.Num) []byte {
	for _, g := range s.gaps {
		dst = append(dst, g.text...)
		if n := numbers[g.number]; n.Whole() {
			dst = strconv.AppendInt(dst, n.Int(), 10)
		} else {
			dst = append(dst, n.String()...)
		}
	}
	return append(dst, s.end...)
}
