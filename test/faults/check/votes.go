package check

import (
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// vote is what one report shows of its relay.
type vote struct {
	*delivery
	sign relayvote.Sign
	// registered is when its session's registration was acknowledged.
	registered int64
}

// ballot is one room's votes on one relay in one second.
type ballot struct {
	room   *room
	relay  string
	second int64
	id     relayvote.RoomID
	votes  []vote
	// counts adds up all the votes, the last of which was acknowledged at acked.
	counts relayvote.Counts
	acked  int64
}

func (b *ballot) tally(id relayvote.RoomID, counts relayvote.Counts) relayvote.Tally {
	return relayvote.Tally{Room: id, First: b.second, Counts: []relayvote.Counts{counts}}
}

// poll is the ballots of every room of a run, by second. It also has the rooms whose reports are not recorded one by one.
type poll map[int64][]*ballot

func (p poll) add(r *room, relay string, second int64, v vote) {
	at := slices.IndexFunc(p[second], func(b *ballot) bool { return b.room == r && b.relay == relay })
	if at < 0 {
		at = len(p[second])
		p[second] = append(p[second], &ballot{room: r, relay: relay, second: second, id: relayvote.IDOf(relay, r.key)})
	}
	b := p[second][at]
	b.votes, b.acked = append(b.votes, v), max(b.acked, v.acked)
	b.counts[v.sign]++
}

// cast adds a report's vote in each of its seconds.
func (p poll) cast(r *room, m mark, v vote) {
	for second := m.seconds.First; second < m.seconds.Next; second++ {
		p.add(r, m.relay, second, v)
	}
}

// mark is where and how a report votes. Its sign is NoSign if it does not.
type mark struct {
	relay   string
	seconds relayvote.Seconds
	sign    relayvote.Sign
}

// layouts holds each parsed layout by its encoding.
type layouts map[string]*report.Layout

func (known layouts) markOf(r *report.Report) (mark, error) {
	encoded := report.AppendLayout(nil, r)
	layout := known[string(encoded)]
	if layout == nil {
		var err error
		layout, err = report.ParseLayout(encoded)
		if err != nil {
			return mark{}, err
		}
		known[string(encoded)] = layout
	}
	var row report.Row
	row.Set(r)
	stamp, sign := clock.StampOf(&row.Head), relayvote.NoSign
	switch {
	case relaysign.Votes(layout):
		sign, _ = relaysign.Of(layout, &row)
	case relaysign.Unconnected(layout) && relaysign.Overdue(&stamp):
		sign = relayvote.Dark
	}
	return mark{layout.Shape.Relay, relaysign.Seconds(&stamp), sign}, nil
}

// takePoll follows the indexing of all deliveries.
func (h *history) takePoll() error {
	h.poll = poll{}
	for _, key := range slices.Sorted(maps.Keys(h.rooms)) {
		r := h.rooms[key]
		for _, id := range slices.Sorted(maps.Keys(r.sessions)) {
			for _, m := range r.sessions[id].reports {
				if m.sign != relayvote.NoSign {
					h.poll.cast(r, m.mark, vote{&m.delivery, m.sign, r.sessions[id].acked})
				}
			}
		}
	}
	h.pollFloods()
	return h.pollLibraries()
}

// pollFloods adds the floods' reports, which are all healthy. Most are older than anything that a fleet's verdict reads.
func (h *history) pollFloods() {
	since := int64(math.MaxInt64)
	for _, fleet := range h.fleets {
		since = min(since, fleet[0].sessions["s-0"].joined-2*readsBefore)
	}
	type batch struct {
		room    *room
		session string
		from    int64
	}
	deliveries := map[batch]*delivery{}
	var firstTries []*record.Event
	for _, e := range h.events {
		if e.Kind != record.Flood || e.Text == "" || e.Question.To < since {
			continue
		}
		key := batch{h.rooms[roomKey(e)], e.Session, e.Question.From}
		if deliveries[key] == nil {
			deliveries[key], firstTries = new(undelivered()), append(firstTries, e)
		}
		deliveries[key].note(e)
	}
	for _, e := range firstTries {
		r := h.rooms[roomKey(e)]
		for middle := e.Question.From + 500; middle < e.Question.To; middle += 1000 {
			h.poll.add(r, e.Text, middle/1000, vote{deliveries[batch{r, e.Session, e.Question.From}], relayvote.Fine, r.sessions[e.Session].acked})
		}
	}
}

// pollLibraries adds the reports that client libraries made, as they were exported. Each was acknowledged by the time that its library counted it as saved.
func (h *history) pollLibraries() error {
	counts, polled, known := map[*session][]*record.Event{}, map[*room]bool{}, layouts{}
	for _, e := range h.events {
		if e.Kind != record.Library && e.Kind != record.LibraryRecording {
			continue
		}
		r := h.rooms[roomKey(e)]
		if e.Kind == record.Library {
			counts[r.sessions[e.Session]] = append(counts[r.sessions[e.Session]], e)
		}
		if !e.OK() || polled[r] {
			continue
		}
		polled[r] = true
		err := recording.Read(r.id, strings.NewReader(e.Text), func(line *recording.Line) error {
			if !line.IsReport {
				return nil
			}
			m, err := known.markOf(&line.Report)
			if err != nil || m.sign == relayvote.NoSign {
				return err
			}
			s, d := r.sessions[line.Session.ID], &delivery{sent: line.Report.T - clockSlack, acked: e.End}
			if at := slices.IndexFunc(counts[s], func(count *record.Event) bool { return int64(count.Ack.Saved) > line.Report.Seq }); at >= 0 {
				d.acked = counts[s][at].End
			}
			h.poll.cast(r, m, vote{d, m.sign, s.acked})
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// writeUnaudited writes, as evidence, the votes of the rooms that still exist and that the closing audit does not cover.
func (p poll) writeUnaudited(lines *recording.Writer) error {
	for _, ballots := range p {
		for _, b := range ballots {
			if b.room.audited || b.room.erasure.sent != never {
				continue
			}
			if err := lines.Evidence(&recording.Evidence{Relay: b.relay, Tally: b.tally(b.id, b.counts)}); err != nil {
				return err
			}
		}
	}
	return lines.Flush()
}
