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
	"example.com/freezeframe/internal/lane/summary"
)

// scanner answers a probe in two steps. It scans the whole lane in a way that does not depend on who asks, or finds
// that scan in a ScanCache. Then it adjusts the scan for the few sessions that are special to this probe, or of which
// the lane has heard more since: it counts each out as the scan saw it, and in again as it is.
type scanner struct {
	*Probe
	roster *roster.Roster
	// whole is all the ruler's ticks, and aftermath those well after the episode.
	whole, aftermath Ticks
	keyFrameTicks    int

	limit            trackLimit
	senders          []string
	tracks           int
	relays           map[string]*relay
	subscriptions    map[string]*subscription
	lastSubscription struct {
		of           *mapping
		shape        *summary.Shape
		subscription *subscription
	}
	// views[0] stands for none.
	views         []view
	batch         *batch
	spareRelays   slab[relay]
	spareCounters slab[counters]
	spareChanges  slab[Histogram]

	// weight is 1 while sessions are counted in, and -1 while they are counted out.
	weight int32
	// personal says that sessions are seen as this probe sees them, and not as a scan does.
	personal bool

	// What has been counted, beside the relays' and views' counts.
	onsets   Histogram
	sum      verdict.WitnessSum
	sources  []sending
	unjoined []uint32
}

// adjustedShare is the part of a lane, one in so many, beyond which adjusting a scan costs more than a new one.
const adjustedShare = 16

func (p *Probe) ask(r *roster.Roster, sets []*summary.Set, cache *ScanCache) ProbeAnswer {
	if sets = p.setsOf(sets); p.Core == 0 || len(sets) == 0 {
		return ProbeAnswer{Limit: max(0, p.Witnesses)}
	}
	const settleMs = 3000
	c := &scanner{
		Probe: p, roster: r, subscriptions: map[string]*subscription{},
		whole: p.Ruler.Ticks(p.Ruler.Span), keyFrameTicks: 1 + symptom.KeyFrameMs>>p.Ruler.Shift,
		aftermath: p.Ruler.Ticks(clock.Span{From: p.Ruler.Time(bits.Len64(uint64(p.Core))) + settleMs, To: p.Ruler.Span.To}),
	}
	c.limit = p.limitTracks(sets, r.Len())
	mapped := c.mapSets(sets)
	all := c.cursors(mapped)
	c.batch = newBatch(c.tracks)
	defer c.batch.release()

	fixed, changed, ok := c.splitChanged(mapped, cache)
	if !ok {
		return c.adjust(c.scanAll(all), all, all, nil)
	}
	scanned := c.cursors(fixed)
	sets = sets[:0]
	for i := range fixed {
		sets = append(sets, fixed[i].Set)
	}
	crowd := cache.partial(p, sets, c.limit.over, func() *partial { return c.scanAll(scanned) })
	return c.adjust(crowd, scanned, all, changed)
}

// setsOf returns the sets that may tell of the ruler's time.
func (p *Probe) setsOf(sets []*summary.Set) []*summary.Set {
	return slices.DeleteFunc(summary.Within(sets, p.reads()), func(s *summary.Set) bool { return !s.Covers.Overlaps(p.Ruler.Span) })
}

// splitChanged returns frozen sets, and the sessions of which there is more to tell than they do.
// It fails if there is no cache, or those are too many.
func (c *scanner) splitChanged(sets []mapping, cache *ScanCache) (fixed []mapping, changed []uint32, ok bool) {
	most := c.roster.Len() / adjustedShare
	if cache == nil || c.roster.Len() < cache.leastJudged {
		return nil, nil, false
	}
	for _, s := range sets {
		if s.Serial() != 0 {
			fixed = append(fixed, s)
			continue
		}
		slots, few := s.SlotsNear(c.Ruler.Span, c.roster.Len(), most)
		if !few {
			// A snapshot has its set's numbers, and so its mapping.
			if s.Set, slots = s.SnapshotUntil(c.Ruler.Span.To, most); s.Set == nil {
				return nil, nil, false
			}
			fixed = append(fixed, s)
		}
		changed = append(changed, slots...)
	}
	return fixed, changed, true
}

// scanAll counts every session.
func (c *scanner) scanAll(cursors []cursor) *partial {
	cursors, c.weight = slices.Clone(cursors), 1
	d, statuses, judged := c.batch, make([]status, c.roster.Len()), 0
	var sum verdict.WitnessSum
	hashes := c.roster.Hashes()
	for first := 0; first < len(statuses); first += len(d.rows) {
		batch := statuses[first:min(len(statuses), first+len(d.rows))]
		c.load(cursors, uint32(first), uint32(first+len(batch)))
		for i := range batch {
			switch f := &d.rows[i]; {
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
	crowd.statuses, crowd.judged = statuses, judged
	return crowd
}

// adjust turns a scan of some cursors into the probe's answer on all of them.
func (c *scanner) adjust(crowd *partial, scanned, all []cursor, changed []uint32) ProbeAnswer {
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
	slots := slices.Concat(changed, crowd.unjoined, named, skipped)
	slices.Sort(slots)
	slots = slices.Compact(slots)

	statuses := make([]status, c.roster.Len())
	copy(statuses, crowd.statuses)
	var out verdict.WitnessSum
	c.weight = -1
	for slot, session := range c.visit(scanned, slots) {
		if found := c.judge(session, ""); found != leftOut {
			out.Add(c.roster.Hash(slot), found == affected)
		}
		statuses[slot] = leftOut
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
		if statuses[slot] = c.judge(session, by); statuses[slot] == leftOut {
			continue
		}
		if c.sum.Add(c.roster.Hash(slot), statuses[slot] == affected); by != "" {
			a.Named = append(a.Named, c.witness(slot, statuses[slot]))
		}
	}
	sortBy(a.Named, compareWitnesses)
	a.Witnesses = c.firstWitnesses(statuses, a.Limit)
	adjusted := c.drain()
	a.count(crowd, c.Near)
	a.count(adjusted, c.Near)
	a.dropEmpty()
	a.Sources = c.sourcesOf(append(adjusted.sources, crowd.sourcesBeside(slots)...))
	return a
}

// visit loads some slots, which are in order, and yields each with its place among the batch's rows.
// Many neighbours share a batch, so that even a visit to most of a lane costs no more than a scan.
func (c *scanner) visit(cursors []cursor, slots []uint32) iter.Seq2[uint32, uint32] {
	const worthABatch = 12
	return func(yield func(slot, session uint32) bool) {
		for cursors := slices.Clone(cursors); len(slots) > 0; {
			first := slots[0]
			n, _ := slices.BinarySearch(slots, first+uint32(len(c.batch.rows)))
			if n < worthABatch {
				n = 1
			}
			c.load(cursors, first, slots[n-1]+1)
			for _, slot := range slots[:n] {
				if !yield(slot, slot-first) {
					return
				}
			}
			slots = slots[n:]
		}
	}
}

func (c *scanner) witness(slot uint32, found status) verdict.Witness {
	return verdict.Witness{Session: c.roster.ID(slot), Participant: c.roster.Participant(slot), Affected: found == affected}
}

func (c *scanner) firstWitnesses(statuses []status, limit int) []verdict.Witness {
	if limit == 0 {
		return nil
	}
	first := make([]verdict.Witness, 0, min(limit, len(statuses)))
	for _, slot := range c.roster.ByID() {
		if statuses[slot] == leftOut {
			continue
		}
		if first = append(first, c.witness(slot, statuses[slot])); len(first) == limit {
			break
		}
	}
	return first
}

func (c *scanner) sourcesOf(all []sending) (sources []Source) {
	for _, s := range all {
		sources = append(sources, Source{c.roster.Participant(s.slot), s.relay})
	}
	sortBy(sources, compareSources)
	return slices.Compact(sources)
}
