package check

import (
	"testing"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

func TestOnlyWhatCanBeGoneMayBeRefused(t *testing.T) {
	const retention = 1_000_000
	refusal := func(code string) string { return `{"error":{"code":"` + code + `","message":"no"}}` }
	span := func(from int64) record.Question { return record.Question{From: from, To: from + 10_000} }
	// The room's erasure is under way from 2,000,100 to 2,000,200.
	for name, c := range map[string]struct {
		call record.Event
		gone bool
	}{
		"unknown before the erasure":     {record.Event{Kind: record.Ticket, Start: 10, End: 99, Status: 404, Error: refusal("unknown_room")}, false},
		"unknown during it":              {record.Event{Kind: record.Ticket, Start: 10, End: 100, Status: 404, Error: refusal("unknown_room")}, true},
		"a name that nobody erased":      {record.Event{Kind: record.Ticket, Start: 10, End: 150, Status: 404, Error: refusal("unknown_participant")}, false},
		"an internal error during it":    {record.Event{Kind: record.Export, Start: 110, End: 150, Status: 500, Error: refusal("internal")}, false},
		"an export that it overtakes":    {record.Event{Kind: record.Export, Start: 90, End: 150, Error: "unexpected EOF"}, true},
		"an export that breaks before":   {record.Event{Kind: record.Export, Start: 10, End: 99, Error: "unexpected EOF"}, false},
		"an export that breaks after":    {record.Event{Kind: record.Export, Start: 201, End: 210, Error: "unexpected EOF"}, false},
		"an export refused for it":       {record.Event{Kind: record.Export, Start: 90, End: 150, Status: 503, RetryAfter: "1", Error: "it was erased"}, true},
		"the same before it":             {record.Event{Kind: record.Export, Start: 10, End: 99, Status: 503, RetryAfter: "1", Error: "it was erased"}, false},
		"an export refused otherwise":    {record.Event{Kind: record.Export, Start: 90, End: 150, Status: 503, RetryAfter: "1", Error: refusal("unavailable")}, false},
		"a ticket that breaks during it": {record.Event{Kind: record.Ticket, Start: 90, End: 150, Error: "unexpected EOF"}, false},
		"a verdict that reads too far":   {record.Event{Kind: record.Ticket, Question: span(1_100_000), Status: 404, Error: refusal("expired")}, true},
		"a timeline of the same span":    {record.Event{Kind: record.Timeline, Question: span(1_100_000), Status: 404, Error: refusal("expired")}, false},
	} {
		c.call.Start, c.call.End = c.call.Start+2*retention, c.call.End+2*retention
		h := &history{retention: retention, rooms: map[string]*room{roomKey(&c.call): {erasure: delivery{2*retention + 100, 2*retention + 200}}}}
		if gone := h.isGone(&c.call); gone != c.gone {
			t.Errorf("%s: gone is %v", name, gone)
		}
	}
}

func TestAnExportMayBreakOffOnlyWhileANameOfItsRoomIsErased(t *testing.T) {
	const broken = "unexpected EOF"
	// The name's erasure is under way from 100 to 200.
	for name, c := range map[string]struct {
		call record.Event
		gone bool
	}{
		"before":                     {record.Event{Kind: record.Export, Room: "erased", Start: 10, End: 99, Error: broken}, false},
		"during":                     {record.Event{Kind: record.Export, Room: "erased", Start: 90, End: 150, Error: broken}, true},
		"after":                      {record.Event{Kind: record.Export, Room: "erased", Start: 201, End: 210, Error: broken}, false},
		"after a 404":                {record.Event{Kind: record.Export, Room: "unknown", Start: 201, End: 210, Error: broken}, false},
		"before the repeat of a 503": {record.Event{Kind: record.Export, Room: "in doubt", Start: 201, End: 210, Error: broken}, true},
		"of another room":            {record.Event{Kind: record.Export, Room: "other", Start: 90, End: 150, Error: broken}, false},
		"with another error":         {record.Event{Kind: record.Export, Room: "erased", Start: 90, End: 150, Error: "context deadline exceeded"}, false},
		"a ticket":                   {record.Event{Kind: record.Ticket, Room: "erased", Start: 90, End: 150, Error: broken}, false},
	} {
		h := &history{rooms: map[string]*room{}}
		for id, status := range map[string]int{"erased": 200, "unknown": 404, "in doubt": 503, "other": 0} {
			erase := &record.Event{Kind: record.Erase, Room: id, Start: 100, End: 200, Status: status, Question: record.Question{Participant: "u-0"}}
			r := &room{erasure: undelivered(), sessions: map[string]*session{"s-0": {Session: report.Session{Participant: "u-0"}, nameErasure: undelivered()}}}
			if status != 0 {
				r.noteErasure(erase)
			}
			h.rooms[roomKey(erase)] = r
		}
		if gone := h.isGone(&c.call); gone != c.gone {
			t.Errorf("%s: gone is %v", name, gone)
		}
	}
}
