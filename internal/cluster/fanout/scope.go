package fanout

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

// A verdict's first round is a census. It goes to every lane, for the watermark and the coverage, and notes on its way which lanes
// have the people whom it names, and which have late reports. A later round then goes only to the lanes that can add to its answer:
// its scope. So the calls of those rounds do not grow with the room.
//
// A scope is only a short cut, and the answer is the same as from all lanes. A skipped lane counts with the late reports that it had
// in the census. Any that it has taken since are not read by this verdict, so they cannot make its rounds disagree.

// widestScope is the most lanes that a round asks by itself. On more, as in a room from before panels, it does better in a batch.
const widestScope = 16

// census is what the later rounds of a verdict need of its first.
type census struct {
	// time is what it read, and people is whom it looked for.
	time      clock.Span
	people    []string
	sightings []shard.Sighting
	// totals has the parts that come with every answer.
	totals scan.Answer
}

// censusKey tells apart the verdicts that share an open room, as the readings of one ticket do.
type censusKey struct {
	late        clock.Span
	complainant string
}

func (m *room) noteCensus(q *scan.Question, all *heard) {
	a := &all.Answer
	taken := &census{time: q.Time(), people: q.Accounted(), sightings: all.sightings}
	taken.totals = scan.Answer{Lanes: a.Lanes, Resting: a.Resting, Watermark: a.Watermark, Expired: a.Expired}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.censuses == nil {
		m.censuses = map[censusKey]*census{}
	}
	key := censusKey{late: *q.Late}
	if q.Coverage != nil {
		key.complainant = q.Coverage.Complainant
	}
	m.censuses[key], m.latestCensus = taken, taken
}

// censusFor returns the first round of the verdict that a question belongs to, if there is one.
// Any census knows where its people are, so the latest serves a question on them that counts no late reports.
func (m *room) censusFor(q *scan.Question) *census {
	if q.IsCensus() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case q.Late == nil && (q.Accounts != nil || q.Trouble != nil):
		return m.latestCensus
	case q.Late == nil:
		return nil
	}
	// An incident's jurors share one.
	return cmp.Or(m.censuses[censusKey{*q.Late, q.Whole}], m.censuses[censusKey{late: *q.Late}])
}

// panelLanes returns the lanes of a room's panel, if a question's windows are those of the panel only.
func panelLanes(info *command.Room, q *scan.Question) (numbers []int, only bool) {
	if !q.Panel || len(info.Panel) == 0 {
		return nil, false
	}
	for number := range info.Numbers(0) {
		if info.MayHavePanel(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, true
}

// scope returns, in order, the lanes that a question must go to, or nil for all. The home lane is always among them, as it
// knows whether the room has been erased.
func (c *census) scope(info *command.Room, q *scan.Question) []int {
	lanes, ofPanel := panelLanes(info, q)
	// A lane that was at rest in the census may have sessions of another time.
	sawAll := c.totals.Resting == 0 || c.time.Cover(q.Time()) == c.time
	people, personal := soughtBy(q)
	if !sawAll || !personal || q.Windows != nil && !ofPanel {
		return nil
	}
	numbers := append([]int{0}, lanes...)
	if ofPanel {
		// A sample of the audience has been drawn from the panel. Those who joined that for one verdict may be in any lane.
		elsewhere := func(session string) bool { return !panel.Has(session, report.Viewer) }
		people = slices.DeleteFunc(people, func(p string) bool { return q.Sessions[p] != nil && !slices.ContainsFunc(q.Sessions[p], elsewhere) })
	}
	for _, person := range people {
		if !slices.Contains(c.people, person) {
			return nil
		}
		for _, s := range c.sightings {
			if slices.Contains(s.People, person) {
				numbers = append(numbers, s.Lane)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// soughtBy returns the people whose reports or trouble a question asks for, and whether it asks for nothing else but windows.
func soughtBy(q *scan.Question) (people []string, only bool) {
	rest := *q
	people, rest.Trouble = q.Accounted(), nil
	if q.Trouble != nil {
		people = append(people, q.Trouble.Participant)
	}
	return people, rest.OnlyAccountsAndWindows()
}

// complete makes the answer of some lanes that of all.
func (c *census) complete(a *scan.Answer, q *scan.Question, asked []int) {
	if q.Trouble != nil {
		a.Trouble.Lanes += c.totals.Lanes - c.totals.Resting - (a.Lanes - a.Resting)
	}
	a.Lanes, a.Resting = c.totals.Lanes, c.totals.Resting
	a.Watermark, a.Expired = min(a.Watermark, c.totals.Watermark), max(a.Expired, c.totals.Expired)
	for _, s := range c.sightings {
		if q.Late != nil && !slices.Contains(asked, s.Lane) {
			a.Late += s.Late
		}
	}
}

// askScope answers a question from its scope. It returns neither an answer nor an error if all lanes must be asked.
func (m *room) askScope(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	c, asked := m.censusFor(q), m.known()
	if c == nil {
		return nil, nil
	}
	numbers := c.scope(&asked, q)
	if numbers == nil || len(numbers) > widestScope {
		return nil, nil
	}
	request := m.request(q, asked, shardsOf(&asked, numbers))
	request.Only = numbers
	some, err := m.read(ctx, request)
	if err != nil {
		return nil, err
	}
	if some.Room == nil || some.Room.Home != asked.Home || len(some.Absent) > 0 {
		return nil, nil // a round on all lanes finds out what has become of the room
	}
	info := *m.router.placed(m.id, *some.Room)
	m.heed(ctx, &info, some.Seen)
	noteNames(ctx, m.id, q, &some.Answer)
	c.complete(&some.Answer, q, numbers)
	return &some.Answer, m.learn(info, some.Seen)
}

// shardsOf lists the shards of some lanes, each once.
func shardsOf(info *command.Room, numbers []int) (shards []uint32) {
	for _, number := range numbers {
		shards = append(shards, info.ShardOf(number))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
