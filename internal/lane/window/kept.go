package window

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lib/varint"
)

// keptCounts is a raster's counts of all its rows. Those whom one fault hit ask a few hundred distinct probes between them,
// so most probes find theirs here. Late reports keep changing rows, and each count is mended by the edits since its last use.
type keptCounts struct {
	byKey *simplelru.LRU[string, *keptCount]
	// bytes is the memory of the counts, and limit the most that they may take.
	bytes, limit int
	// edits counts the changes of rows that have been logged. That is by the first tick that they concern, so that
	// the flood of reports on the present does not push out the few that bear on a probe of the past.
	edits int
	logs  [pageLength / logTicks]editLog
}

const (
	// mostKeptBytes is about 400 counts of a full lane.
	mostKeptBytes = 8 << 20
	// A log is for logTicks ticks, and holds mostEdits. To mend a count by many more would cost as much as counting again.
	logTicks, mostEdits = 8, 128
	// mostAmendments bounds the shares that mending adds to a count, each of which travels with every answer.
	mostAmendments = 512
	// mostKeptWitnesses is as many as a verdict lists.
	mostKeptWitnesses = 100
)

// editLog has each of its latest edits at the number of those before it, modulo mostEdits.
type editLog struct {
	latest []edit
	logged int
	// lacksBefore is one more than the number of the last edit that it has dropped.
	lacksBefore int
	// wantedFrom is one more than the number of the first edit that the newest count of its ticks lacks, or 0 if there is no such count.
	wantedFrom int
}

// edit says that a row may have changed from a tick on.
type edit struct {
	number, tick int
	slot         uint32
	// was is its story on some ticks, outside which it has stayed as it was.
	was   story
	ticks pageTicks
}

// keptCount is a count that is right but for the edits from number mended on.
type keptCount struct {
	*partial
	mended int
	// counted is how many shares it had before it was mended.
	counted int
	// witnesses is the first mostKeptWitnesses, if listed is set. It is shared with answers, and so is never changed.
	witnesses []verdict.Witness
	listed    bool
	// recounts is by slot, and has the latest of each row that has not been edited since.
	recounts map[uint32]*recount
	// keyBytes is its key's, and bytes all that it has been charged.
	keyBytes, bytes int
}

// expect is told how many edits are about to go to each log. One that could not hold them is given up, and costs nothing.
func (ks *keptCounts) expect(edits *[pageLength / logTicks]int) {
	for i, n := range edits {
		if n > mostEdits {
			ks.edits++
			ks.logs[i].lacksBefore = ks.edits
		}
	}
}

// noteEdit must come before a row changes.
func (ks *keptCounts) noteEdit(t *table, slot uint32, tick int, ticks pageTicks) {
	log := &ks.logs[tick/logTicks]
	if log.wantedFrom <= log.lacksBefore {
		return // no count can be mended from this log any more
	}
	if log.logged < mostEdits {
		log.latest = append(log.latest, edit{number: -1})
	}
	e := &log.latest[log.logged%mostEdits]
	log.logged, log.lacksBefore = log.logged+1, max(log.lacksBefore, e.number+1)
	e.number, e.tick, e.slot, e.ticks = ks.edits, tick, slot, ticks
	if was := t.read(slot, ticks, &e.was); was != &e.was {
		e.was = story{stints: append(e.was.stints[:0], was.stints...), trails: append(e.was.trails[:0], was.trails...)}
	}
	ks.edits++
}

// allBytes has the logs' memory too.
func (ks *keptCounts) allBytes() int {
	const editBytes = 320
	n := ks.bytes
	for i := range ks.logs {
		n += editBytes * len(ks.logs[i].latest)
	}
	return n
}

// countFor returns the count of all rows for a judge's probe.
func (ks *keptCounts) countFor(j *judge, t *table, r *roster.Roster) *keptCount {
	if ks.byKey == nil {
		ks.byKey, _ = simplelru.NewLRU(math.MaxInt, func(_ string, gone *keptCount) { ks.bytes -= gone.bytes }) // fails only for a size of zero
	}
	key := string(j.appendKey(make([]byte, 0, 256)))
	k, found := ks.byKey.Get(key)
	if !found {
		k = &keptCount{keyBytes: len(key)}
		ks.byKey.Add(key, k)
	}
	if !found || !ks.mend(k, j, t, r) {
		j.draft.reset()
		j.countAll(t, r.Hashes(), &j.draft)
		k.partial = j.draft.trimmed()
		k.counted, k.listed, k.recounts = len(k.entries), false, nil
	}
	k.mended = ks.edits
	for i := 0; i*logTicks < t.ticksBefore(j.Ruler.Span.To); i++ {
		ks.logs[i].wantedFrom = ks.edits + 1
	}
	ks.charge(k)
	return k
}

// charge notes the memory of the count that was used last, and drops others to make room.
func (ks *keptCounts) charge(k *keptCount) {
	const witnessesBytes, recountBytes = 40 * mostKeptWitnesses, 160
	bytes := k.keyBytes + k.partial.bytes() + witnessesBytes + recountBytes*len(k.recounts)
	k.bytes, ks.bytes = bytes, ks.bytes+bytes-k.bytes
	for ks.bytes > ks.limit && ks.byKey.Len() > 1 {
		ks.byKey.RemoveOldest()
	}
}

// mend brings a count up to date, unless that cannot be done or does not pay.
func (ks *keptCounts) mend(k *keptCount, j *judge, t *table, r *roster.Roster) (mended bool) {
	edits, complete := ks.editsSince(k.mended, j.ticksOn(t), t.ticksBefore(j.Ruler.Span.To))
	if !complete || len(edits) > mostEdits || len(k.entries) > k.counted+mostAmendments {
		return false
	}
	first := uint(t.tick(j.Ruler.Span.From))
	var was, is fared
	var casts []cast
	for len(edits) > 0 {
		e := edits[0]
		delete(k.recounts, e.slot)
		now := t.read(e.slot, j.ticksOn(t), &j.story)
		j.judge(now, first, &is)
		casts = append(casts[:0], j.casts...)
		edits = j.earlier.undo(now, edits)
		j.judge(&j.earlier, first, &was)
		if was == is && slices.Equal(casts, j.casts) {
			continue
		}
		k.add(j, &was, e.slot, r.Hash(e.slot), -1)
		j.casts = append(j.casts[:0], casts...)
		k.add(j, &is, e.slot, r.Hash(e.slot), 1)
		k.setStatus(e.slot, is.status)
		if was.status != is.status && k.wouldList(r.ID(e.slot)) {
			k.listed = false
		}
	}
	return true
}

// undo makes it the story that a row had before the first of some edits, and returns the edits of other rows.
func (s *story) undo(now *story, edits []*edit) (others []*edit) {
	*s = story{stints: s.stints[:0], trails: s.trails[:0]}
	untold := ticksFrom[0]
	for others = edits; len(others) > 0 && others[0].slot == edits[0].slot; others = others[1:] {
		s.addPart(&others[0].was, others[0].ticks.within(untold))
		untold = untold.without(others[0].ticks)
	}
	s.addPart(now, untold)
	s.tidy()
	return others
}

// editsSince returns the edits of a ruler's ticks, which come before end, from a number on. They are by row, and then in order.
func (ks *keptCounts) editsSince(number int, ruler pageTicks, end int) (edits []*edit, complete bool) {
	for i := 0; i*logTicks < end && number < ks.edits; i++ {
		log := &ks.logs[i]
		if log.lacksBefore > number {
			return nil, false
		}
		for n := log.logged - 1; n >= log.logged-len(log.latest); n-- {
			e := &log.latest[n%mostEdits]
			if e.number < number {
				break
			}
			if e.tick < end && e.ticks.within(ruler) != (pageTicks{}) {
				edits = append(edits, e)
			}
		}
	}
	slices.SortFunc(edits, func(a, b *edit) int { return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.number, b.number)) })
	return edits, true
}

// wouldList reports whether a session would be among the kept witnesses, if it were one.
func (k *keptCount) wouldList(session string) bool {
	return len(k.witnesses) < mostKeptWitnesses || session <= k.witnesses[mostKeptWitnesses-1].Session
}

// listWitnesses takes the statuses of the sessions that are other witnesses to the probe than to the count, or none.
func (k *keptCount) listWitnesses(a *asking, special map[uint32]status) {
	limit := a.answer.Limit
	if limit == 0 {
		return
	}
	if !k.listed {
		k.witnesses, k.listed = firstWitnesses(a.roster, mostKeptWitnesses, "", k.witnessed), true
	}
	serves := limit <= mostKeptWitnesses
	for slot := range special {
		serves = serves && !k.wouldList(a.roster.ID(slot))
	}
	if serves {
		before := sort.Search(min(limit, len(k.witnesses)), func(i int) bool { return a.bar != "" && k.witnesses[i].Session > a.bar })
		a.answer.Witnesses = k.witnesses[:before:before]
		return
	}
	a.answer.Witnesses = firstWitnesses(a.roster, limit, a.bar, func(slot uint32) status {
		if status, is := special[slot]; is {
			return status
		}
		return k.witnessed(slot)
	})
}

// appendKey appends all that a count of a raster's rows depends on.
func (j *judge) appendKey(key []byte) []byte {
	// A new sibling track changes which column is read, and earlier edits know nothing of that one.
	for sender, read := range j.kinds {
		if read != allKinds {
			key = append(binary.AppendUvarint(key, uint64(sender)+1), byte(read))
		}
	}
	p := j.Probe
	key = append(key, 0)
	key = binary.AppendVarint(binary.AppendVarint(key, p.Ruler.Span.From), p.Ruler.Span.Length())
	for _, n := range [...]Ticks{p.Core, p.Opening, p.Lead, p.Roll, Ticks(p.Need), Ticks(p.Slack)} {
		key = binary.LittleEndian.AppendUint64(key, uint64(n))
	}
	for i := range p.Streams {
		s := &p.Streams[i]
		key = binary.AppendUvarint(varint.AppendBytes(varint.AppendBytes(key, s.From), s.Track), uint64(s.Idle))
		key = append(key, byte(s.Kind), bit(s.Lost))
	}
	return key
}
