package offline_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

const ownRoom = `{"type":"session","room":"a","session":"s","participant":"u","role":"viewer","joined_at":1799000000000}
{"type":"report","room":"a","session":"s","seq":9,"t":1799000010000,"relay":"fra-3","received":[{"track":"m","from":"h","kind":"audio","packets":50,"lost":0}]}
`

func evidenceLine(witness string, from int64, counts string) string {
	return fmt.Sprintf(`{"type":"evidence","relay":"fra-3","witness":%q,"from":%d,"counts":%s}`+"\n", witness, from, counts)
}

func TestJoinedExportsCountEachRoomOnce(t *testing.T) {
	a, b := relayvote.IDOf("fra-3", "a"), relayvote.IDOf("fra-3", "b")
	text := ownRoom + evidenceLine(a.String(), 1_799_000_008_000, "[[1,0,0],[1,0,0]]") +
		evidenceLine(b.String(), 1_799_000_008_000, "[[0,2,0],[0,1,0]]") + evidenceLine(b.String(), 1_799_000_009_000, "[[0,2,1]]")
	rooms := offline.New(offline.Options{})
	if err := rooms.Load(t.Context(), "joined", strings.NewReader(text+text)); err != nil {
		t.Fatal(err)
	}
	seconds := relayvote.Seconds{First: 1_799_000_008, Next: 1_799_000_010}
	votes, err := rooms.Votes(t.Context(), &query.VotesQuestion{Wants: []relayvote.Want{{Relay: "fra-3", Seconds: seconds}}})
	if err != nil {
		t.Fatal(err)
	}
	got := map[relayvote.RoomID][]relayvote.Counts{}
	for _, room := range relayvote.Sum(votes.Evidence[0].Tallies, seconds) {
		got[room.Room] = room.Counts
	}
	if want := (map[relayvote.RoomID][]relayvote.Counts{a: {{1, 0, 0}, {1, 0, 0}}, b: {{0, 2, 0}, {0, 2, 1}}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestBadEvidenceNamesItsLineAndField(t *testing.T) {
	id := relayvote.IDOf("fra-3", "b").String()
	for field, line := range map[string]string{
		"witness": evidenceLine("b", 0, "[]"), "from": evidenceLine(id, 1500, "[]"), "counts": evidenceLine(id, 0, "[[-1,0,0]]"),
		"relay": strings.Replace(evidenceLine(id, 0, "[]"), "fra-3", "", 1),
	} {
		err := offline.New(offline.Options{}).Load(t.Context(), "export", strings.NewReader(ownRoom+line))
		if err == nil || !strings.Contains(err.Error(), field) || !strings.Contains(err.Error(), "3") {
			t.Errorf("a bad %s gives %v", field, err)
		}
	}
}
