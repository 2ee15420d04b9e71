package bulk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/timezone"
)

// An answered sheet is asked again to refresh its provisional verdicts. That run must put the same questions as the first,
// and lose nothing that the first has found.

// askedColumn follows answerColumns in a sheet that does not say when its tickets were written.
const askedColumn = "verdict_first_asked"

// mendIt ends the reason for a row whose cells are in doubt. The row is written back well formed, so only this reason still shows that.
const mendIt = ": mend the row, and then empty this cell"

// earlierColumns returns where each of answerColumns stands, with -1 for one that was deleted. It is nil if the sheet has no answers.
func (s *Sheet) earlierColumns() ([]int, error) {
	isOurs := func(heading string) bool {
		return strings.HasPrefix(heading, "verdict") && slices.Contains(answerColumns, heading)
	}
	if !slices.ContainsFunc(s.header, func(heading string) bool { return isOurs(heading) && heading != "verdict" }) {
		return nil, nil
	}
	own, err := s.placeAnswerColumns()
	if err != nil {
		return nil, err
	}
	first := len(s.header)
	for i, column := range own {
		if column >= 0 && isOurs(answerColumns[i]) {
			first = min(first, column)
		}
	}
	for _, column := range own {
		if column >= 0 && column < first {
			return nil, fmt.Errorf("the column %q may be your own, or an earlier run's: rename it to keep it, or move it behind %q to refresh it", s.header[column], s.header[first])
		}
	}
	return own, nil
}

// placeAnswerColumns finds answerColumns by their headings. The agent may have a column with the heading of one of them.
// Ours is then known only if all ours still stand side by side, or if the other stands before the first of them.
func (s *Sheet) placeAnswerColumns() (own []int, err error) {
	present := slices.DeleteFunc(slices.Clone(answerColumns), func(heading string) bool { return !slices.Contains(s.header, heading) })
	run, first := onlyRun(s.header, present), slices.Index(s.header, present[0])
	for _, heading := range answerColumns {
		var all, behind []int
		for column := range s.header {
			if s.header[column] == heading {
				all = append(all, column)
			}
			if s.header[column] == heading && column >= first {
				behind = append(behind, column)
			}
		}
		switch {
		case len(all) <= 1:
			own = append(own, slices.Index(s.header, heading))
		case run >= 0:
			own = append(own, run+slices.Index(present, heading))
		case len(behind) == 1:
			own = append(own, behind[0])
		default:
			return nil, fmt.Errorf("there are two columns %q: rename your own, so that a refresh leaves it alone", heading)
		}
	}
	return own, nil
}

// onlyRun returns where some headings stand side by side. It is -1 unless they do so once, with no twin just outside either end.
func onlyRun(header, run []string) int {
	found := -1
	for start := range len(header) - len(run) + 1 {
		end := start + len(run)
		if !slices.Equal(header[start:end], run) {
			continue
		}
		if found >= 0 || start > 0 && header[start-1] == run[0] || end < len(header) && header[end] == header[end-1] {
			return -1
		}
		found = start
	}
	return found
}

// takeEarlierAnswers moves an earlier run's columns out of the rows, wherever they stand.
func (s *Sheet) takeEarlierAnswers() error {
	own, err := s.earlierColumns()
	if own == nil {
		return err
	}
	asked := slices.Index(s.header, askedColumn)
	others := func(cells []string) (kept []string) {
		for column, c := range cells {
			if column != asked && !slices.Contains(own, column) {
				kept = append(kept, c)
			}
		}
		return kept
	}
	for i := range s.rows {
		r := &s.rows[i]
		for _, column := range own {
			r.earlier = append(r.earlier, r.value(column))
		}
		if asked >= 0 {
			r.asked = r.value(asked)
		}
		if why, malformed := strings.CutSuffix(r.earlier[len(own)-1], mendIt); malformed {
			r.broken = errors.New(why)
		}
		r.cells = others(r.cells)
	}
	s.header, s.answersAt = others(s.header), len(others(s.header[:max(own[0], 0)]))
	s.columns = findColumns(s.header, s.named)
	return nil
}

// firstAsked returns the time in Unix ms from which an undated row's "just now" and "yesterday" count, or 0 for the cluster's own.
func (r *row) firstAsked(now time.Time) (int64, error) {
	if r.asked == "" {
		if !now.IsZero() {
			r.asked = now.UTC().Format(time.RFC3339)
		}
		return 0, nil
	}
	at, err := time.Parse(time.RFC3339, r.asked)
	if err != nil {
		return 0, fmt.Errorf("%s: %q is not a time such as 2027-01-04T20:14:00Z", askedColumn, r.asked)
	}
	return at.UnixMilli(), nil
}

// unrefreshed returns the answer of a row that could not be asked. It keeps an earlier run's verdict.
func (r *row) unrefreshed(why string) []string {
	if len(r.earlier) == 0 || strings.Join(r.earlier[:len(answerColumns)-1], "") == "" {
		return problem(why)
	}
	return append(slices.Clip(r.earlier[:len(answerColumns)-1]), "this verdict is of an earlier run: "+why)
}

// earlierZone returns the zone in which an earlier run read the row, which ends its reading, or "".
func (r *row) earlierZone() string {
	if len(r.earlier) == 0 {
		return ""
	}
	reading := r.earlier[slices.Index(answerColumns, "verdict_reading")]
	return reading[strings.LastIndex(reading, " ")+1:]
}

// changesZone reports whether a row that had a verdict was now asked in another zone. The verdict is nil if it was refused.
// A zone in the ticket's own text comes before the one that is asked in, so the new reading has the last word.
func (r *row) changesZone(asked apiclient.Ticket, v *verdict.Verdict) bool {
	zone, err := timezone.Load(asked.Zone)
	if r.earlierZone() == "" || err != nil || zone.String() == r.earlierZone() {
		return false
	}
	return v == nil || v.Reading != nil && v.Reading.Zone == zone.String()
}

// outOfReach reports whether a refusal may only mean that the row's reports cannot be read now, or are gone.
func outOfReach(err error) bool {
	gone := []apierr.Code{apierr.Expired, apierr.UnknownRoom, apierr.UnknownParticipant, apierr.NotFound}
	_, answered := errors.AsType[*apiclient.Error](err)
	return answered && (apiclient.Temporary(err) || slices.Contains(gone, apierr.From(err).Code))
}
