package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// A room of up to mostJurorSessions can say whether its relay is unreachable, by the reports of its first readJurors people.
const mostJurorSessions, readJurors = 2000, 24

// unreachableParts returns the part of a relay's slice in which nobody could connect to it, if there is one.
func (q *inquest) unreachableParts(ctx context.Context, c incident.Case) (incident.Parts, error) {
	p := incident.Unserved(c, q.votes.table)
	if p == nil {
		return nil, nil
	}
	for _, id := range p.Jury {
		room, named := q.votes.Names[id]
		if !named {
			return nil, nil // an export has only its counts
		}
		shutOut, err := q.shutOut(ctx, room, c.Relay, p.Part.Span())
		if apierr.Is(err, apierr.UnknownRoom) {
			return nil, nil
		}
		if !shutOut {
			return nil, q.forgive(err)
		}
	}
	return incident.Parts{p.Part}, nil
}

// shutOut reports whether some of a room's people say that they had no connection to a relay in a span, and none that they had one.
func (q *inquest) shutOut(ctx context.Context, room, relay string, span clock.Span) (bool, error) {
	h, err := q.hearSlice(ctx, room, span)
	if err != nil {
		return false, err
	}
	defer q.restOn(h)
	everyone, err := h.ask(ctx, &scan.Question{Everyone: true, AtMost: mostJurorSessions, During: span})
	if err != nil || everyone.Populous || len(everyone.People) > mostJurorSessions {
		return false, err
	}
	var jurors []string
	for i := range everyone.People {
		if m := &everyone.People[i]; m.From < span.To && (m.Open || m.To > span.From) && len(jurors) < readJurors {
			jurors = append(jurors, m.Participant)
		}
	}
	slices.Sort(jurors)
	accounts, err := readableAccounts(ctx, h.room, &scan.Question{Accounts: &scan.AccountsQuestion{Participants: slices.Compact(jurors), Ends: span}})
	if err != nil {
		return false, err
	}
	anybody := func(says func(*report.Report) bool) bool {
		return slices.ContainsFunc(accounts, func(a scan.Packed) bool {
			return slices.ContainsFunc(a.Rows, func(r account.Row) bool { return r.Layout.Shape.Relay == relay && says(&r.Layout.Shape) })
		})
	}
	// A client that does not give the state of its connection has one if it has measured a round trip.
	connected := func(r *report.Report) bool {
		return r.Connection == report.Connected || r.Connection == 0 && r.RTT != 0
	}
	down := func(r *report.Report) bool { return r.Connection != 0 && r.Connection != report.Connected }
	return anybody(down) && !anybody(connected), nil
}
