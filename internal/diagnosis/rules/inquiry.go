package rules

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// inquiry gathers the strands of one span, and has them heard and judged.
type inquiry struct {
	room        Room
	span, reads clock.Span
	// person is whose ticket it is, and empty for the whole room's episodes.
	person    string
	accounts  []account.Account
	illegible bool
	// unwitnessed says that the person's uplink lost packets while none of their audience reported.
	unwitnessed bool
	// excusedMs is what one track would have lost in the span, had its sender not had it off.
	excusedMs int64
	sources   map[string]*source
	strands   []*strand
}

func newInquiry(room Room, person string, span clock.Span) *inquiry {
	return &inquiry{room: room, person: person, span: span, reads: Reads(span), sources: map[string]*source{}}
}

// read fetches accounts, and keeps them as sources. It changes nothing that the room gave it.
func (q *inquiry) read(participants []string, ends clock.Span) ([]account.Account, error) {
	if len(participants) == 0 {
		return nil, nil
	}
	ends = ends.Intersect(q.reads)
	accounts, err := q.room.Accounts(participants, ends)
	if err != nil {
		return nil, err
	}
	accounts = slices.Clone(accounts)
	for i := range accounts {
		a := &accounts[i]
		if slices.ContainsFunc(a.Reports, func(r account.Placed) bool { return r.At.Err > vagueErrMs/2 }) {
			a.Reports = slices.Clone(a.Reports)
			sharpen(a)
		}
	}
	maps.Copy(q.sources, sourcesOf(accounts))
	return accounts, nil
}

// readSenders fetches the accounts of those who were lost most, around the losses.
func (q *inquiry) readSenders(losses []Loss) error {
	lost := map[string]int64{}
	var around clock.Span
	for _, l := range losses {
		if l.From != q.person && l.Span.Overlaps(q.span.Widen(readBeforeMs, lossyLullMs)) {
			lost[l.From] += 1 + share(l.LostMs, l.Span, q.span)
			around = around.Cover(l.Span)
		}
	}
	senders := slices.SortedFunc(maps.Keys(lost), func(a, b string) int { return cmp.Or(cmp.Compare(lost[b], lost[a]), cmp.Compare(a, b)) })
	// A sender who left before this, and is still listed, has said so since the viewer last got anything.
	_, err := q.read(senders[:min(len(senders), mostSenders)], around.Widen(baselineMs, backgroundMs))
	return err
}

// gatherViewing finds what the person lost as a viewer.
func (q *inquiry) gatherViewing() (err error) {
	if q.accounts, err = q.read([]string{q.person}, q.reads); err != nil {
		return err
	}
	sessions := make([][]*viewing, len(q.accounts))
	var suspected []Loss
	for i := range q.accounts {
		viewings, illegible := viewingsOf(&q.accounts[i])
		sessions[i], q.illegible = viewings, q.illegible || illegible && len(viewings) == 0
		for _, v := range viewings {
			v.measure(nil, true, true)
			suspected = append(suspected, v.lossesOf(false)...)
		}
	}
	if !slices.ContainsFunc(suspected, func(l Loss) bool { return l.Span.Overlaps(q.span) }) {
		return nil
	}
	if err := q.readSenders(suspected); err != nil {
		return err
	}
	for _, viewings := range sessions {
		for _, v := range viewings {
			v.measure(q.sources[v.From], false, false)
			q.excusedMs = max(q.excusedMs, v.excusedDuring(q.span))
			v.findDoubt(q.sources[v.From])
		}
		q.strands = append(q.strands, strandsOf(viewings, q.span)...)
	}
	if !slices.ContainsFunc(q.strands, func(s *strand) bool { return s.cost(q.span) >= inSpanMs }) {
		for _, viewings := range sessions {
			q.followHints(viewings)
		}
	}
	return nil
}

// AudienceGrid is the grid that a search of the span for shared episodes asks for.
// An episode that began before the span should be dated right, and the grid must not read past Reads(span).
func AudienceGrid(span clock.Span) window.Grid {
	return window.Grid{Span: span.Widen(readBeforeMs/2, readAfterMs-window.Reach-1000)}
}

// gatherAudience finds what the audience lost of the person, or of every sender.
func (q *inquiry) gatherAudience() error {
	grid := AudienceGrid(q.span)
	if q.person != "" {
		grid.From = []string{q.person}
	}
	answer, err := ask(q.room, &window.Query{Grids: []window.Grid{grid}})
	if err != nil {
		return err
	}
	series := answer.Grids[0].Series()
	if q.person == "" {
		var suspected []Loss
		for _, g := range surgesOf(&grid, series, nil) {
			suspected = append(suspected, g.Loss)
		}
		if err := q.readSenders(suspected); err != nil {
			return err
		}
	}
	surges := surgesOf(&grid, series, q.sources)
	for _, g := range q.sources[q.person].encoderSurges(series) {
		if !slices.ContainsFunc(surges, func(seen surge) bool {
			return seen.Stream == g.Stream && seen.relay == g.relay && seen.Span.Overlaps(g.Span)
		}) {
			surges = append(surges, g)
		}
	}
	q.strands = append(q.strands, costliest(audienceStrands(surges, q.sources), q.span)...)
	q.unwitnessed = q.sources[q.person].lostUnwitnessed(&grid, series, q.span)
	return nil
}

// maySend reports whether the person sends, or may do so without a report to show it.
func (q *inquiry) maySend() bool {
	for i := range q.accounts {
		if a := &q.accounts[i]; sends(a) || a.Session.Role != report.Viewer {
			return true
		}
	}
	return false
}
