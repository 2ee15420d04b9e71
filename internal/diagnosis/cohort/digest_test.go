package cohort

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/report"
)

type keptDigests map[DigestKind]*Digest

func (k keptDigests) Get(kind DigestKind) (*Digest, bool) { return k[kind], k[kind] != nil }
func (k keptDigests) Put(kind DigestKind, d *Digest)      { k[kind] = d }

func keeping(sheets []Sheet, reads *int) (sources []Source) {
	for _, sheet := range sheets {
		sources = append(sources, Source{Kept: keptDigests{}, Read: func() (Sheet, error) {
			*reads++
			return sheet, nil
		}})
	}
	return sources
}

// countedByHand answers the two cheap rounds mark by mark.
func countedByHand(q *Question, marks []Mark) *Answer {
	a, seconds := NewAnswer(q), map[Mark]map[int64]bool{}
	for i := range a.Courses {
		a.Courses[i] = Course{Roll: make([]int32, q.Reads().Len()), Troubled: make([]int32, q.Reads().Len())}
	}
	for _, m := range marks {
		member := func(id ID) bool { tag, _ := id.Among(m.Tags); return tag != "" }
		if !within(q.Needs(), m.Second) || q.Senders != (m.Flags&Sending != 0) || q.Relayed && m.Relay == "" || slices.ContainsFunc(q.Without, member) {
			continue
		}
		for i, id := range q.Courses {
			if member(id) && m.Flags&Roll != 0 {
				a.Courses[i].Roll[m.Second-q.Reads().First]++
			}
			if member(id) && m.Flags.Troubled() {
				a.Courses[i].Troubled[m.Second-q.Reads().First]++
			}
		}
		if who := (Mark{Lane: m.Lane, Slot: m.Slot, Relay: m.Relay, Tags: m.Tags}); len(q.Courses) == 0 && m.Flags.Troubled() {
			if seconds[who] == nil {
				seconds[who] = map[int64]bool{}
			}
			seconds[who][m.Second], a.Marks = true, a.Marks+1
		}
	}
	for who, troubled := range seconds {
		for tag, value := range who.Tags.All() {
			if len(troubled) >= leastSeconds {
				a.Troubled[IDOf(tag, value)]++
			}
		}
	}
	return a
}

// Each period's marks are in two sheets, as after a seal.
func TestKeptDigestsAnswerAnyScopeAsTheMarksDo(t *testing.T) {
	dice, writers := rand.New(rand.NewPCG(63, 2)), [...]Writers{{}, {}}
	var marks []Mark
	for range 3000 {
		person := dice.IntN(150)
		m := Mark{
			Lane: uint64(1 + person%7), Slot: uint32(person), Relay: [...]string{"", "a", "b"}[dice.IntN(3)], Second: 1000 + dice.Int64N(150),
			Tags:  report.NewTags(map[string]string{NetworkTag: fmt.Sprint(person % 5), AppTag: fmt.Sprint(person % 2)}),
			Flags: [...]Flags{Roll, LostAudio, LostVideo | Roll}[dice.IntN(3)] | Sending*Flags(dice.IntN(2)),
		}
		marks = append(marks, m)
		writers[dice.IntN(2)].Add(&m)
	}
	var reads int
	sources := keeping(slices.Concat(writers[0].Sheets(), writers[1].Sheets()), &reads)
	for round := range 200 {
		first := 990 + dice.Int64N(150)
		q := &Question{Scope: Scope{Seconds: relayvote.Seconds{First: first, Next: first + 1 + dice.Int64N(LongestScope)}, Relayed: dice.IntN(2) == 0}, Senders: dice.IntN(2) == 0}
		if dice.IntN(2) == 0 {
			q.Courses = []ID{IDOf(NetworkTag, fmt.Sprint(dice.IntN(6))), IDOf(AppTag, "1")}
		}
		if round < 100 && dice.IntN(4) == 0 {
			q.Without = []ID{IDOf(NetworkTag, "3")}
		}
		if round == 100 {
			reads = 0
		}
		if got, err := q.AnswerFrom(sources, new(shards), 0); err != nil || !reflect.DeepEqual(got, countedByHand(q, marks)) {
			t.Fatalf("%+v got %+v and %v, want %+v", q, got, err, countedByHand(q, marks))
		}
	}
	if reads != 0 {
		t.Errorf("once every kind of question had been asked, sheets were still read %d times", reads)
	}
}
