package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query/ticketparse"
)

// No reader of free text gets every time right. So each answer lists the person's episodes at other times, where an agent
// sees at once if one of those was meant. The bounds keep that cheaper than the verdict: journal/whose-ticket.md has the costs.
const (
	// So many ms of the person's stays are searched. A terse ticket has little that could be misread.
	mailSearched, terseSearched = 8 * MaxSpan, 2 * MaxSpan
	// mostTroublesRead bounds the times with signs of trouble at which their reports are read, and longestTroubleRead, in ms, each of those.
	mostTroublesRead, longestTroubleRead = 6, 5 * 60_000
	// otherTimesWait is how long a verdict that is ready waits for the list.
	otherTimesWait = 500 * time.Millisecond
)

// otherTimes lists the episodes outside the span of a subject who has been judged. What it cannot read in time leaves the list
// incomplete, and never fails the ticket.
func (d *Service) otherTimes(ctx context.Context, q *inquiry, s *subject, readings *ticketparse.Readings) *verdict.OtherTimes {
	wait := otherTimesWait
	if deadline, has := ctx.Deadline(); has {
		wait = min(wait, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()

	budget := int64(mailSearched)
	if q.ticket.Terse() {
		budget = terseSearched
	}
	stays := readings.StaysIn(s.id)
	// In a large room the plain form reads no lane that rests at its time, and so may not know the person's other stays.
	if readings.Plain() && s.guessed != nil && s.guessed.Lanes > 1 {
		stays = nil
		for i := range s.guessed.People {
			if stay := s.guessed.People[i].Stay(); stay.Overlaps(s.span) {
				stays = append(stays, stay.Span)
			}
		}
	}
	searched := ticketparse.LikeliestParts(stays, s.span, budget)
	list := &verdict.OtherTimes{Incomplete: true}
	for _, span := range searched {
		list.Searched = append(list.Searched, verdict.Searched(span))
	}
	answer, err := s.room.Ask(ctx, &scan.Question{Trouble: &scan.TroubleQuestion{Participant: s.participant, Spans: searched}})
	if err != nil {
		return list
	}
	troubles, all := troublesBeside(s.span, answer.Trouble.Times)
	list.Incomplete = !all || answer.Trouble.Lanes < answer.Lanes-answer.Resting
	stage, _ := d.stages.Get(s.id)
	reads := otherReads{s, append([]string{s.participant}, stage...), map[clock.Span]scan.Accounts{}}
	for _, trouble := range troubles {
		episodes, err := reads.episodesDuring(ctx, trouble, readsFor(trouble, troubles))
		list.Incomplete = list.Incomplete || err != nil
		for _, e := range episodes {
			span := clock.Span{From: e.Start, To: e.End}
			listed := slices.ContainsFunc(list.Episodes, func(o verdict.OtherTime) bool { return span.Overlaps(clock.Span{From: o.Start, To: o.End}) })
			if !listed && !span.Overlaps(s.span) {
				list.Episodes = append(list.Episodes, verdict.OtherTime{Start: e.Start, End: e.End, Text: ticketparse.EpisodeInWords(span, s.zone)})
			}
		}
	}
	slices.SortFunc(list.Episodes, func(a, b verdict.OtherTime) int { return cmp.Compare(a.Start, b.Start) })
	return list
}

// troublesBeside returns the likeliest of the times outside the judged span, cut to what is read. All says that nothing is left out.
func troublesBeside(judged clock.Span, times []clock.Span) (troubles []clock.Span, all bool) {
	// A sign may come a little after the loss that it tells of. That also keeps the judged episode's own edges out.
	const slack = 5000
	all = true
	for _, t := range times {
		before, after := clock.Span{From: t.From, To: min(t.To, judged.From)}, clock.Span{From: max(t.From, judged.To), To: t.To}
		for _, part := range [...]clock.Span{before, after} {
			if part.Empty() || t.Overlaps(judged) && part.Length() <= slack {
				continue
			}
			all = all && part.Length() <= longestTroubleRead
			part.To = min(part.To, part.From+longestTroubleRead)
			troubles = append(troubles, part.Widen(slack, slack))
		}
	}
	ticketparse.LikeliestFirst(troubles, judged)
	return troubles[:min(len(troubles), mostTroublesRead)], all && len(troubles) <= mostTroublesRead
}

// otherReads has the reports of a subject's person and of the usual senders that have been fetched for other times, by their ends.
type otherReads struct {
	*subject
	people   []string
	accounts map[clock.Span]scan.Accounts
}

// readsFor returns the ends of the reports to fetch for one of some troubles. A storm's faults follow each other so closely that one round serves for all.
func readsFor(trouble clock.Span, all []clock.Span) clock.Span {
	reads := make([]clock.Span, len(all))
	for i, other := range all {
		reads[i] = rules.Reads(other)
	}
	for _, joint := range episode.Unite(reads) {
		if joint.Overlaps(trouble) && joint.Length() <= stagedSpan {
			return joint
		}
	}
	return rules.Reads(trouble)
}

// episodesDuring returns what the subject's person lost at another time. Like a verdict's first round, it asks for the room's usual senders too.
func (r *otherReads) episodesDuring(ctx context.Context, span, ends clock.Span) ([]verdict.Episode, error) {
	room := foreseen{people: r.people, ends: ends, memory: account.NewMemory()}
	defer room.memory.Release()
	room.rounds = rounds(func(question *scan.Question) (*scan.Answer, error) {
		if question.Windows != nil {
			question.Late = new(rules.Reads(span)) // which has it batched with the rounds of other tickets
		}
		return r.room.Ask(ctx, question)
	}).projected(r.participant)
	if _, fetched := r.accounts[ends]; !fetched {
		answer, err := room.rounds(&scan.Question{Accounts: &scan.AccountsQuestion{Participants: room.people, Ends: ends}})
		if err != nil {
			return nil, err
		}
		r.accounts[ends] = answer.Accounts
	}
	room.accounts = r.accounts[ends]
	episodes, _, err := rules.Episodes(heeding(ctx, room), r.participant, span)
	return episodes, err
}
