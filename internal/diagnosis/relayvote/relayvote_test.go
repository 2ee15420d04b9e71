package relayvote

import (
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

const epoch = 1_799_000_000

// rooms makes a tally of each picture: a character a second, "." for fine, "x" for hit, "-" for dark and " " for no report.
// A number and a colon before it give the room's size.
func rooms(pictures ...string) (tallies []Tally) {
	for i, picture := range pictures {
		size := 2
		if number, rest, sized := strings.Cut(picture, ":"); sized {
			size, _ = strconv.Atoi(number)
			picture = rest
		}
		t := Tally{Room: IDOf("fra-1", strconv.Itoa(i)), First: epoch, Counts: make([]Counts, len(picture))}
		for second, c := range picture {
			if sign := strings.IndexRune(".x-", c); sign >= 0 {
				t.Counts[second][sign] = uint32(size)
			}
		}
		tallies = append(tallies, t)
	}
	return tallies
}

// judge asks about an episode from the fourth second to the eighth.
func judge(tallies []Tally) Finding {
	q := Question{Relay: "fra-1", Episode: clock.Span{From: (epoch + 4) * 1000, To: (epoch + 8) * 1000}}
	return Judge(q, q.Reads(q.Episode.Widen(120_000, 30_000)), tallies)
}

func TestStandings(t *testing.T) {
	const hit, fine, dark = "....xxxx..", "..........", "....----.."
	for name, c := range map[string]struct {
		rooms         []string
		want          Standing
		voted, wasHit int
	}{
		"no other room":                         {nil, Undecided, 0, 0},
		"one liar":                              {[]string{hit}, Undecided, 1, 1},
		"one fine room":                         {[]string{fine}, Undecided, 1, 0},
		"two rooms hit":                         {[]string{hit, hit}, Failed, 2, 2},
		"two rooms fine":                        {[]string{fine, fine}, Healthy, 2, 0},
		"a keynote loses its host":              {[]string{"60000:" + hit, fine, fine}, Healthy, 3, 1},
		"it would not survive the largest room": {[]string{"500:" + hit, hit, fine}, Undecided, 3, 2},
		"a fine keynote outvotes nobody":        {[]string{"60000:" + fine, hit, hit, hit}, Failed, 4, 3},
		"half of the rooms":                     {[]string{hit, hit, hit, fine, fine, fine}, Undecided, 6, 3},
		"an outage":                             {[]string{dark, dark, ".....---.."}, Failed, 3, 3},
		"rooms that were always muted":          {[]string{"----------", "----------"}, Undecided, 0, 0},
		"rooms that muted at different times":   {[]string{".---------", "....------"}, Undecided, 0, 0},
		"muted rooms do not save a relay":       {[]string{"----------", "----------", hit, hit}, Failed, 2, 2},
		"a blip that froze a picture for long":  {[]string{"....x.....", "....x....."}, Failed, 2, 2},
		"a failure before the episode":          {[]string{"xxx.......", "xxx......."}, Healthy, 2, 0},
		"a blip at the episode's end":           {[]string{".......x..", ".......x.."}, Undecided, 2, 0},
		"rooms that had left":                   {[]string{"...       ", "...       "}, Undecided, 0, 0},
	} {
		f := judge(rooms(c.rooms...))
		if f.Standing != c.want || f.Rooms != c.voted || f.RoomsHit != c.wasHit || len(f.Witnesses) != c.voted {
			t.Errorf("%s: standing %d with %d of %d rooms hit and %d witnesses; want %d with %d of %d",
				name, f.Standing, f.RoomsHit, f.Rooms, len(f.Witnesses), c.want, c.wasHit, c.voted)
		}
	}
}

func TestHowTalliesAreSplitChangesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	whole := rooms("7:....xxxx..", "3:...x-x-x..", "9:....x.....", "4:.....xxx..", "5:..........")
	var parts []Tally
	for _, room := range whole {
		for second, counts := range room.Counts {
			for sign, n := range counts {
				for range n {
					part := Tally{Room: room.Room, First: epoch + int64(second), Counts: make([]Counts, 1)}
					part.Counts[0][sign] = 1
					parts = append(parts, part)
				}
			}
		}
	}
	random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	if got, want := judge(parts), judge(whole); !reflect.DeepEqual(got, want) || want.Rooms != 5 {
		t.Errorf("in parts %+v, whole %+v", got, want)
	}
}

func TestAlikeRoomsShowAPartialFault(t *testing.T) {
	const fine = ".........."
	f := judge(rooms("....xxxx..", "...xxxx...", ".....---..", "xxxxxxxx..", "....x.....", fine, fine, fine, fine, fine, fine))
	if f.Standing == Failed || f.Alike != 3 {
		t.Errorf("standing %d with %d alike; want no failure, and 3", f.Standing, f.Alike)
	}
}

func TestTalliesSurviveTheirBinaryForm(t *testing.T) {
	sent := Tallies(rooms("300:.. x-", "1:x"))
	sent[0].Late, sent[1].Erased = true, true
	bytes, _ := sent.MarshalBinary()
	var got Tallies
	if err := got.UnmarshalBinary(bytes); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %v (%v), want %v", got, err, sent)
	}
	if got.UnmarshalBinary(bytes[:len(bytes)-1]) == nil {
		t.Error("tallies that were cut short were taken")
	}
}
