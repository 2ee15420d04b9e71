package window

import (
	"iter"
	"math/bits"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
)

// canvass answers a probe in two steps. It polls the whole lane in a way that does not depend on who asks, or finds
// that poll in a Memo. Then it amends the poll for the few sessions that are special to this probe, or of which
// the lane has heard more since: it counts each out as the poll saw it, and in again as it is.
type canvass struct {
	*Probe
	roster *roster.Roster
	// whole is all the ruler's ticks, and aftermath those well after the episode.
	whole, aftermath Ticks
	keyFrameTicks    int

	limit    trackLimit
	senders  []string
	tracks   int
	relays   map[string]*relay
	diets    map[string]*diet
	lastDiet struct {
		of    *translation
		shape *shape
		diet  *diet
	}
	// views[0] stands for none.
	views        []view
	dossiers     *dossiers
	spareRelays  stock[relay]
	spareVotes   stock[votes]
	spareChanges stock[Histogram]

	// weight is 1 while sessions are counted in, and -1 while they are counted out.
	weight int32
	// personal says that sessions are seen as this probe sees them, and not as a poll does.
	personal bool

	// What has been counted, beside the relays' and views' counts.
	onsets  Histogram
	sum     verdict.WitnessSum
	sources []sending
	lonely  []uint32
}

// amendedShare is the part of a lane, one in so many, beyond which amending a poll costs more than a new one.
const amendedShare = 16

func (p *Probe) ask(r *roster.Roster, sets []*Set, memo *Memo) ProbeAnswer {
	if sets = p.setsOf(sets); p.Core == 0 || len(sets) == 0 {
		return ProbeAnswer{Limit: max(0, p.Witnesses)}
	}
	const settleMs = 3000
	c := &canvass{
		Probe: p, roster: r, diets: map[string]*diet{},
		whole: p.Ruler.Ticks(p.Ruler.Span), keyFrameTicks: 1 + symptom.KeyFrameMs>>p.Ruler.Shift,
		aftermath: p.Ruler.Ticks(clock.Span{From: p.Ruler.Time(bits.Len64(uint64(p.Core))) + settleMs, To: p.Ruler.Span.To}),
	}
	c.limit = p.limitTracks(sets, r.Len())
	translated := c.translate(sets)
	all := c.cursors(translated)
	c.dossiers = newDossiers(c.tracks)
	defer c.dossiers.release()

	fixed, news, ok := c.splitNews(translated, memo)
	if !ok {
		return c.amend(c.pollAll(all), all, all, nil)
	}
	polled := c.cursors(fixed)
	sets = sets[:0]
	for i := range fixed {
		sets = append(sets, fixed[i].Set)
	}
	crowd := memo.poll(p, sets, c.limit.over, func() *poll { return c.pollAll(polled) })
	return c.amend(crowd, polled, all, news)
}

// setsOf returns the sets that may tell of the ruler's time.
func (p *Probe) setsOf(sets []*Set) []*Set {
	return slices.DeleteFunc(within(sets, p.reads()), func(s *Set) bool { return !s.told.Overlaps(p.Ruler.Span) })
}

// splitNews returns frozen sets, and the sessions of which there is more to tell than they do.
// It fails if there is no memo, or those are too many.
func (c *canvass) splitNews(sets []translation, memo *Memo) (fixed []translation, news []uint32, ok bool) {
	most := c.roster.Len() / amendedShare
	if memo == nil || c.roster.Len() < memo.leastJudged {
		return nil, nil, false
	}
	for _, s := range sets {
		if s.Serial() != 0 {
			fixed = append(fixed, s)
			continue
		}
		slots, few := s.slotsNear(c.Ruler.Span, c.roster.Len(), most)
		if !few {
			// A snapshot has its set's numbers, and so its translation.
			if s.Set, slots = s.snapshotUntil(c.Ruler.Span.To, most); s.Set == nil {
				return nil, nil, false
			}
			fixed = append(fixed, s)
		}
		news = append(news, slots...)
	}
	return fixed, news, true
}

// pollAll counts every session.
func (c *canvass) pollAll(cursors []cursor) *poll {
	cursors, c.weight = slices.Clone(cursors), 1
	d, standings, judged := c.dossiers, make([]standing, c.roster.Len()), 0
	var sum verdict.WitnessSum
	hashes := c.roster.Hashes()
	for first := 0; first < len(standings); first += len(d.files) {
		batch := standings[first:min(len(standings), first+len(d.files))]
		c.gather(cursors, uint32(first), uint32(first+len(batch)))
		for i := range batch {
			switch f := &d.files[i]; {
			case f.view == 0:
				continue
			case f.marked == 0 && f.next == 0 && f.ticks == c.whole && !c.views[f.view].sends:
				if c.views[f.view].untroubled++; c.views[f.view].compared {
					batch[i] = spared
				}
			default:
				batch[i] = c.judge(uint32(i), "")
				judged++
			}
			if batch[i] != leftOut {
				sum.Add(hashes[first+i], batch[i] == affected)
			}
		}
	}
	c.sum = sum
	crowd := c.drain()
	crowd.standings, crowd.judged = standings, judged
	return crowd
}

// amend turns a poll of some cursors into the probe's answer on all of them.
func (c *canvass) amend(crowd *poll, polled, all []cursor, news []uint32) ProbeAnswer {
	var named, skipped []uint32
	for _, participant := range c.Named {
		named = append(named, c.roster.Of(participant)...)
	}
	// The witnesses need the roster in order anyway, so a first ticket builds no table of ids.
	byID := c.roster.ByID()
	if i, here := slices.BinarySearchFunc(byID, c.Skip, func(slot uint32, id string) int { return strings.Compare(c.roster.ID(slot), id) }); here {
		skipped = append(skipped, byID[i])
	}
	slices.Sort(named)
	slots := slices.Concat(news, crowd.lonely, named, skipped)
	slices.Sort(slots)
	slots = slices.Compact(slots)

	standings := make([]standing, c.roster.Len())
	copy(standings, crowd.standings)
	var out verdict.WitnessSum
	c.weight = -1
	for slot, session := range c.visit(polled, slots) {
		if found := c.judge(session, ""); found != leftOut {
			out.Add(c.roster.Hash(slot), found == affected)
		}
		standings[slot] = leftOut
	}
	a := ProbeAnswer{Limit: max(0, c.Witnesses)}
	c.weight, c.personal, c.sum = 1, true, verdict.WitnessSum{-out[0], -out[1]}
	for slot, session := range c.visit(all, slots) {
		if slices.Contains(skipped, slot) {
			continue
		}
		by := ""
		if _, is := slices.BinarySearch(named, slot); is {
			by = c.roster.Participant(slot)
		}
		if standings[slot] = c.judge(session, by); standings[slot] == leftOut {
			continue
		}
		if c.sum.Add(c.roster.Hash(slot), standings[slot] == affected); by != "" {
			a.Named = append(a.Named, c.witness(slot, standings[slot]))
		}
	}
	sortBy(a.Named, compareWitnesses)
	a.Witnesses = c.firstWitnesses(standings, a.Limit)
	amended := c.drain()
	a.count(crowd, c.Near)
	a.count(amended, c.Near)
	a.dropEmpty()
	a.Sources = c.sourcesOf(append(amended.sources, crowd.sourcesBeside(slots)...))
	return a
}

// visit gathers the dossiers of some slots, which are in order, and yields each with its place among the files.
// Many neighbours share a batch, so that even a visit to most of a lane costs no more than a poll.
func (c *canvass) visit(cursors []cursor, slots []uint32) iter.Seq2[uint32, uint32] {
	const worthABatch = 12
	return func(yield func(slot, session uint32) bool) {
		for cursors := slices.Clone(cursors); len(slots) > 0; {
			first := slots[0]
			n, _ := slices.BinarySearch(slots, first+uint32(len(c.dossiers.files)))
			if n < worthABatch {
				n = 1
			}
			c.gather(cursors, first, slots[n-1]+1)
			for _, slot := range slots[:n] {
				if !yield(slot, slot-first) {
					return
				}
			}
			slots = slots[n:]
		}
	}
}

func (c *canvass) witness(slot uint32, found standing) verdict.Witness {
	return verdict.Witness{Session: c.roster.ID(slot), Participant: c.roster.Participant(slot), Affected: found == affected}
}

func (c *canvass) firstWitnesses(standings []standing, limit int) []verdict.Witness {
	if limit == 0 {
		return nil
	}
	first := make([]verdict.Witness, 0, min(limit, len(standings)))
	for _, slot := range c.roster.ByID() {
		if standings[slot] == leftOut {
			continue
		}
		if first = append(first, c.witness(slot, standings[slot])); len(first) == limit {
			break
		}
	}
	return first
}

func (c *canvass) sourcesOf(all []sending) (sources []Source) {
	for _, s := range all {
		sources = append(sources, Source{c.roster.Participant(s.slot), s.relay})
	}
	sortBy(sources, compareSources)
	return slices.Compact(sources)
}
