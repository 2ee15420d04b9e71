package check

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/freezeframe/test/faults/record"
)

// owedAfter is how old, in ms, an unsent report must be before a verdict has to say that it is owed.
const owedAfter = 5000

// Keys of a Result's Counts.
const (
	OfPanel  = "verdicts that rest on a panel"
	Observed = "answers held against a replay: verdicts with observations"
)

// coverage checks that each verdict counts all that was acknowledged before it, nothing twice, and owns up to what is missing.
func (c *checker) coverage(r *room) {
	for _, e := range r.tickets {
		least, most, owing := 0, 0, 0
		now := e.Start + min(0, c.clockShift(e.Start, e.End))
		for _, s := range r.sessions {
			owes := false
			for _, m := range s.reports {
				switch {
				case m.end < e.Question.From || m.end >= e.Question.To:
				case m.mustShow(e):
					least++
					most++
				case m.mayShow(e):
					most++
				default:
					owes = owes || !m.unowed && s.mustShow(e) && m.end < now-owedAfter && m.end >= e.Question.From+1000
				}
			}
			// A first report is due a second after the join, though it may end sooner.
			if owes && s.joined+1000 < e.Question.To {
				owing++
			}
		}
		got := e.Verdict.Coverage
		c.hold(Whole, got.Reports >= least, e, "%+v counts %d reports, and %d were acknowledged before it", e.Question, got.Reports, least)
		c.hold(Once, got.Reports <= most, e, "%+v counts %d reports, and only %d had been sent", e.Question, got.Reports, most)
		c.hold(Whole, got.MissingSessions >= owing && got.Expected >= got.Reports+owing, e, "%+v has coverage %+v, and %d sessions owe reports", e.Question, got, owing)
		if e.Text != "" {
			c.hold(Understood, e.Verdict.Reading == e.Question, e, "%q was read as %+v, not %+v", e.Text, e.Verdict.Reading, e.Question)
		}
		c.Counts["verdicts "+e.Verdict.Status]++
		c.Counts["verdicts with side "+e.Verdict.Side]++
		if e.Verdict.Panel != 0 {
			c.Counts[OfPanel]++
		}
	}
}

// census checks that each step of a timeline counts all that was acknowledged before it, and nothing twice.
func (c *checker) census(r *room) {
	for _, e := range r.views {
		if e.Step == 0 {
			continue
		}
		q, got := e.Question, e.View.Reports
		least, most := make([]int, (q.To-q.From)/e.Step), make([]int, (q.To-q.From)/e.Step)
		for _, s := range r.sessions {
			for _, m := range s.reports {
				if m.end >= q.From && m.end < q.To && m.mayShow(e) && (e.Kind != record.Person || s.Participant == q.Participant) {
					step := (m.end - q.From) / e.Step
					most[step]++
					if m.mustShow(e) {
						least[step]++
					}
				}
			}
		}
		within := len(got) == len(least)
		for step := 0; within && step < len(got); step++ {
			within = least[step] <= got[step] && got[step] <= most[step]
		}
		c.hold(Timelines, within, e, "%+v counts %v reports, and must count from %v to %v", q, got, least, most)
	}
}

// answers returns the calls that gave the room's watermark. A restored cluster has a watermark of its own.
func (r *room) answers() []*record.Event {
	return slices.DeleteFunc(slices.Concat(r.tickets, r.views), func(e *record.Event) bool {
		return e.Restored || e.Kind == record.Person || e.Kind == record.Names || e.Kind == record.Witnesses
	})
}

// stages are the statuses in the order that a question goes through them.
var stages = []string{"provisional", "final", "revised"}

// order holds each answer against those that were given before it was asked.
func (c *checker) order(r *room) {
	asked := slices.SortedFunc(slices.Values(r.answers()), func(a, b *record.Event) int { return cmp.Compare(a.Start, b.Start) })
	answered := slices.SortedFunc(slices.Values(asked), func(a, b *record.Event) int { return cmp.Compare(a.End, b.End) })
	stage, final := map[versioned]int{}, map[versioned]string{}
	firstFinal, lastRevised := map[versioned]*record.Event{}, map[versioned]*record.Event{}
	var watermark int64
	for _, e := range asked {
		for ; answered[0].End < e.Start; answered = answered[1:] {
			before := answered[0]
			if before.Verdict.Status == "final" && firstFinal[versionOf(before)] == nil {
				firstFinal[versionOf(before)] = before
			}
			if last := lastRevised[versionOf(before)]; before.Verdict.Status == "revised" && (last == nil || before.Start > last.Start) {
				lastRevised[versionOf(before)] = before
			}
			watermark = max(watermark, before.Verdict.Watermark)
			stage[versionOf(before)] = max(stage[versionOf(before)], slices.Index(stages, before.Verdict.Status))
		}
		q, v := versionOf(e), e.Verdict
		c.hold(Monotonic, v.Watermark >= watermark, e, "the watermark is %d, and had been %d", v.Watermark, watermark)
		if e.Kind != record.Ticket {
			continue
		}
		// Late evidence of other rooms revises a verdict only while it changes the digest, and more of it may change that back.
		undone := v.Status == "final" && lastRevised[q] != nil && (c.othersMayHaveAdded(r, lastRevised[q], e) || r.lateStayEndedEarlier(lastRevised[q], e))
		c.hold(FinalStands, undone || slices.Index(stages, v.Status) >= stage[q], e, "%+v is %q, and had been %s", q, v.Status, stages[stage[q]])
		c.hold(FinalStands, !v.Changed, e, "%+v would be final with the digest %s, and had been with %s", q, v.Digest, v.Earlier.Digest)
		if given := firstFinal[q]; v.Status == "revised" && given != nil && given.Verdict.Digest != v.Digest && given.Start > c.upgraded {
			c.hold(FinalStands, v.Earlier.Digest == given.Verdict.Digest, e, "%+v shows %q as earlier, and was final with %s at %d", q, v.Earlier.Digest, given.Verdict.Digest, given.End)
		}
		if v.Status == "final" {
			final[q] = cmp.Or(final[q], v.Digest)
			c.hold(FinalStands, v.Digest == final[q], e, "%+v is final with the digest %s, and had been with %s", q, v.Digest, final[q])
		}
	}
}

// lateStayEndedEarlier reports whether a session that was registered late may have seemed to last into the time of a revised answer,
// and has since shown, by its last report, that it had ended before. Nothing late is then left for that time.
func (r *room) lateStayEndedEarlier(revised, e *record.Event) bool {
	for _, s := range r.sessions {
		if !s.late || !s.mayShow(revised) || len(s.reports) == 0 {
			continue
		}
		last := s.reports[len(s.reports)-1]
		saidSo := s.leftAt != 0 || bytes.Contains(last.text, []byte(`"last":true`))
		if saidSo && last.end < e.Question.From-readsBefore+placeSlack && !last.mustShow(revised) && last.mayShow(e) {
			return true
		}
	}
	return false
}

// versioned is a question under one version of the rules.
type versioned struct {
	record.Question
	rules int
}

func versionOf(e *record.Event) versioned { return versioned{e.Question, e.Verdict.RulesVersion} }
