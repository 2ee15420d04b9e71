package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	defaultRelaySpan = 10 * 60_000
	mostRelaySteps   = 600
	mostRelaysListed = 2000
	mostRelayRows    = 200
)

// RelayTimeline is a relay's rooms over time. Each step shows its second in which most rooms were hit.
type RelayTimeline struct {
	Relay string `json:"relay"`
	clock.Span
	Step        int64  `json:"step"`
	Watermark   int64  `json:"watermark"`
	Rooms       []int  `json:"rooms"`
	RoomsHit    []int  `json:"rooms_hit"`
	Sessions    []int  `json:"sessions"`
	SessionsHit []int  `json:"sessions_hit"`
	Failed      []bool `json:"failed"`
	// EpisodesOmitted says that some rooms which had the relay to themselves are shown by their votes alone.
	EpisodesOmitted bool `json:"episodes_omitted,omitzero"`
	// Rows has the most hit of all RoomCount rooms.
	RoomCount int        `json:"room_count"`
	Rows      []RelayRow `json:"rows"`
}

// RelayRow is one room on a relay.
type RelayRow struct {
	Room     string `json:"room"`
	Sessions int    `json:"sessions"`
	HitMs    int64  `json:"hit_ms"`
	// Steps has a character for each: "x" if the room was hit in any of its seconds, else "." if it was fine in any,
	// else "-" if its viewers got nothing, as in an outage or when all are muted, else " ".
	Steps string `json:"steps"`
}

// Relay shows a relay's rooms in a span. An empty one means the last ten minutes.
func (d *Service) Relay(ctx context.Context, relay string, span clock.Span) (*RelayTimeline, error) {
	if span == (clock.Span{}) {
		span = clock.Instant(d.now().UnixMilli()-reportsLag).Widen(defaultRelaySpan-1000, 0)
	}
	if err := cmp.Or(checkID("relay", relay), checkSpan(span, MaxSpan)); err != nil {
		return nil, err
	}
	shown := relayvote.SecondsOver(span)
	votes, err := d.readVotes(ctx, relay, span.Widen(relayBaseline, 0), VotesQuestion{})
	if err == nil {
		err = checkExpiry(votes.expired, span)
	}
	if err == nil {
		votes, err = d.withOnsets(ctx, relay, votes, span, VotesQuestion{})
	}
	var searched bool
	if err == nil {
		searched, err = d.markLoneRooms(ctx, relay, votes, span)
	}
	if err != nil {
		return nil, err
	}
	evidence, table := votes.Evidence, votes.table
	first, step := int(shown.First-table.Seconds.First), (shown.Len()+mostRelaySteps-1)/mostRelaySteps
	t := &RelayTimeline{Relay: relay, Span: shown.Span(), Step: int64(step) * 1000, Watermark: d.shownWatermark(evidence.Watermark, span.To)}
	t.EpisodesOmitted = !searched
	for results := range slices.Chunk(table.Results[first:], step) {
		r := relayvote.Worst(results)
		t.Rooms, t.RoomsHit, t.Sessions, t.SessionsHit = append(t.Rooms, r.Rooms), append(t.RoomsHit, r.RoomsHit), append(t.Sessions, r.Compared), append(t.SessionsHit, r.Affected)
		t.Failed = append(t.Failed, r.Standing() == relayvote.Failed)
	}
	for i, room := range table.Rooms {
		if row := relayRow(evidence.Names[room.Room], room.Counts[first:], table.Votes[i][first:], step); row.Sessions > 0 || row.HitMs > 0 {
			t.Rows = append(t.Rows, row)
		}
	}
	t.RoomCount = len(t.Rows)
	if t.RoomCount == 0 {
		return nil, apierr.New(apierr.NotFound, "No report that shows how a viewer fared names relay %q in that time. "+
			"That leaves out people who only send, and those who get no stream and do not give the state of their connection.", relay)
	}
	slices.SortFunc(t.Rows, func(a, b RelayRow) int {
		return cmp.Or(cmp.Compare(b.HitMs, a.HitMs), b.Sessions-a.Sessions, cmp.Compare(a.Room, b.Room))
	})
	t.Rows = t.Rows[:min(len(t.Rows), mostRelayRows)]
	return t, nil
}

func relayRow(room string, counts []relayvote.Counts, votes []relayvote.Vote, step int) RelayRow {
	row := RelayRow{Room: room}
	for i, c := range counts {
		row.Sessions = max(row.Sessions, c.Total())
		if votes[i] == relayvote.WasHit {
			row.HitMs += 1000
		}
	}
	var steps []byte
	for first := 0; first < len(votes); first += step {
		end := min(first+step, len(votes))
		mark := " .x"[slices.Max(votes[first:end])]
		if mark == ' ' && slices.ContainsFunc(counts[first:end], func(c relayvote.Counts) bool { return c.Total() > 0 }) {
			mark = '-'
		}
		steps = append(steps, mark)
	}
	row.Steps = string(steps)
	return row
}

// RecentSeconds returns the last few seconds on which most reports have come.
func RecentSeconds(now time.Time, n int64) relayvote.Seconds {
	next := (now.UnixMilli() - reportsLag) / 1000
	return relayvote.Seconds{First: next - n, Next: next}
}

// RelayList is a rough count of how each relay's rooms fared in the worst of the seconds just before a time.
type RelayList struct {
	At     int64       `json:"at"`
	Relays []RelayLine `json:"relays"`
}

// RelayLine is one relay in a RelayList.
type RelayLine struct {
	Relay       string `json:"relay"`
	Rooms       int    `json:"rooms"`
	RoomsHit    int    `json:"rooms_hit"`
	Sessions    int    `json:"sessions"`
	SessionsHit int    `json:"sessions_hit"`
}

// ListRelays lists the relays with most rooms hit first.
func ListRelays(seconds relayvote.Seconds, relays map[string][]relayvote.Result) *RelayList {
	list := &RelayList{At: seconds.Span().To}
	for name, results := range relays {
		if r := relayvote.Worst(results); r.Rooms > 0 {
			list.Relays = append(list.Relays, RelayLine{name, r.Rooms, r.RoomsHit, r.Compared, r.Affected})
		}
	}
	slices.SortFunc(list.Relays, func(a, b RelayLine) int {
		return cmp.Or(b.RoomsHit-a.RoomsHit, b.Rooms-a.Rooms, cmp.Compare(a.Relay, b.Relay))
	})
	list.Relays = list.Relays[:min(len(list.Relays), mostRelaysListed)]
	return list
}
