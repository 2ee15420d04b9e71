package window

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

func TestDecodeRefusesDamage(t *testing.T) {
	good, _ := laneOf(t, viewer("v", "###")).sets[0].AppendBinary(nil)
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 4
		want := summary.ErrDamaged
		if i == 0 {
			want = summary.ErrVersion
		}
		if _, err := summary.Decode(flipped); !errors.Is(err, want) {
			t.Errorf("a flipped bit in byte %d gives %v", i, err)
		}
		if _, err := summary.Decode(good[:i]); !errors.Is(err, summary.ErrDamaged) {
			t.Errorf("the first %d bytes give %v", i, err)
		}
	}
}

// FuzzDecode mends the checksum, so that the parser behind it is reached.
func FuzzDecode(f *testing.F) {
	const sizeBytes = 4
	dice := rand.New(rand.NewPCG(3, 0))
	lane, q := laneOf(f, randomEntries(dice)), randomQuery(dice)
	for _, set := range []*summary.Set{summary.NewSet(), lane.sets[0], laneOf(f, viewer("v", "#-?#")).sets[0]} {
		b, _ := set.AppendBinary(nil)
		contents := summary.CountsSize(b, summary.Seconds)
		parts := contents + int(binary.LittleEndian.Uint32(b[contents:]))
		f.Add(b[summary.HeadBytes:contents-crc32.Size], b[contents+sizeBytes:parts-crc32.Size], b[parts:len(b)-crc32.Size])
	}
	checked := func(b []byte) []byte {
		return binary.LittleEndian.AppendUint32(slices.Clip(b), crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
	}
	f.Fuzz(func(t *testing.T, counts, contents, parts []byte) {
		size := binary.LittleEndian.AppendUint32(nil, uint32(summary.HeadBytes+len(counts)+crc32.Size))
		head := slices.Concat([]byte{1}, size, size)
		contents = append(binary.LittleEndian.AppendUint32(nil, uint32(sizeBytes+len(contents)+crc32.Size)), contents...)
		set, err := summary.Decode(slices.Concat(checked(append(head, counts...)), checked(contents), checked(parts)))
		if err != nil {
			return
		}
		answer := Ask(q, &lane.roster, []*summary.Set{set})
		summary.Count([]*summary.Set{set}, q.Reads())
		if diff := cmp.Diff(answer, Ask(q, &lane.roster, []*summary.Set{sealed(t, set)}), equalAnswers); diff != "" {
			t.Errorf("written again, the set answers otherwise:\n%s", diff)
		}
	})
}

// A record holds the low bits of an interval, so this room has high slots, thousands of streams and shapes, and long intervals.
func TestAStoredSetAnswersAsTheOpenOneDoes(t *testing.T) {
	dice := rand.New(rand.NewPCG(6, 0))
	var lane testLane
	for idle := range 1<<16 - 5 {
		lane.roster.Add(report.Session{ID: fmt.Sprint("idle", idle)})
	}
	for i := range 1100 {
		e := entry{session: "many", at: clock.Placement{End: epoch + int64(i)*50}}
		e.report.Received = []report.Received{received(Stream{From: "host", Track: fmt.Sprint(i), Kind: report.Audio}, 300)}
		lane.add(t, 0, &e)
	}
	for second := range 1200 {
		e := entry{session: "long", at: clock.Placement{End: epoch + int64(second-1160)*1000}}
		e.report.Received = []report.Received{received(hostMic, 1000)}
		lane.add(t, 0, &e)
	}
	for range 3 {
		for _, e := range randomEntries(dice) {
			lane.add(t, 0, &e)
		}
	}
	stored := []*summary.Set{sealed(t, lane.sets[0])}
	for range 20 {
		q := randomQuery(dice)
		if q.Grids = nil; !cmp.Equal(Ask(q, &lane.roster, lane.sets), Ask(q, &lane.roster, stored), equalAnswers) {
			t.Fatalf("the answers to %+v differ", q)
		}
	}
}

// countingSource notes how much of a stored set is read.
type countingSource struct {
	bytes []byte
	read  int
}

func (s *countingSource) Size() int { return len(s.bytes) }

func (s *countingSource) Slice(from, to int) ([]byte, error) {
	s.read += to - from
	return s.bytes[from:to], nil
}

func TestWhatAQuestionNeedsOfASetAnswersAsTheWholeDoes(t *testing.T) {
	dice, lane := rand.New(rand.NewPCG(7, 0)), new(testLane)
	for copies := range 60 {
		for _, e := range randomEntries(dice) {
			e.session += strings.Repeat("'", copies)
			lane.add(t, 0, &e)
		}
	}
	stored, _ := lane.sets[0].AppendBinary(nil)
	for range 20 {
		all, from := randomQuery(dice), int64(epoch+dice.IntN(2)*dice.IntN(1000)+1000*dice.IntN(90))
		span := clock.Span{From: from, To: from + int64(1000*dice.IntN(20))}
		probe, moment := &Query{Probes: all.Probes}, &Query{Moments: all.Moments}
		for need, ask := range map[*summary.Need]func([]*summary.Set) any{
			needOf(probe):           func(sets []*summary.Set) any { return Ask(probe, &lane.roster, sets) },
			needOf(moment):          func(sets []*summary.Set) any { return Ask(moment, &lane.roster, sets) },
			summary.CountNeed(span): func(sets []*summary.Set) any { return summary.Count(sets, span) },
		} {
			source := &countingSource{bytes: stored}
			set, err := summary.Open(source)
			if err != nil || set.Fetch(need, source) != nil || set.Lacks(need) || source.read >= len(stored) {
				t.Fatalf("opening gave %v, and %d of %d bytes were read", err, source.read, len(stored))
			}
			if diff := cmp.Diff(ask(lane.sets), ask([]*summary.Set{set}), equalAnswers); diff != "" {
				t.Fatalf("%+v (-whole +part):\n%s", need, diff)
			}
		}
	}
}

// needOf returns what a query's probes and moments need of a lane that has no rasters.
func needOf(q *Query) *summary.Need {
	need := new(summary.Need)
	for _, asked := range append(new(Answer).beginProbes(q, nil, nil), beginMoments(q, nil, nil)...) {
		asked.addTo(need)
	}
	return need
}
