package erasure

import (
	"fmt"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/server/audit"
)

func TestLongLogsAreSentInPartsThatARequestTakes(t *testing.T) {
	const rooms, entriesOfARoom, entriesOfAKeynote = 400, 20, 6000
	logs := &Statements{Marks: []audit.Entry{{Action: markAction}}}
	for i := range rooms*entriesOfARoom + entriesOfAKeynote {
		room := min(i/entriesOfARoom, rooms)
		logs.Erased = append(logs.Erased, audit.Entry{Action: erasedAction, From: int64(room), Room: fmt.Sprint(room), Sessions: make([]byte, bytesInLine)})
	}
	sent, partOf := 0, map[int64]int{}
	for i, part := range logs.Parts() {
		if size := len(must(json.Marshal(part))); size > 32<<20 || len(part.Marks) != 1 {
			t.Errorf("part %d has %d bytes and %d marks", i, size, len(part.Marks))
		}
		for _, e := range part.Erased {
			if first, seen := partOf[e.From]; seen && first != i && e.From < rooms {
				t.Fatalf("room %s is in parts %d and %d", e.Room, first, i)
			}
			partOf[e.From], sent = i, sent+1
		}
	}
	if sent != len(logs.Erased) {
		t.Errorf("%d of %d entries are sent", sent, len(logs.Erased))
	}
}

func TestAListThatHasLostTheEndOfALargeErasureLacksThatEnd(t *testing.T) {
	var pieces []Erasure
	for i := range 3 {
		x := made("keynote", "", 1000)
		x.Sessions = []command.ErasedSession{{Hash: []byte{byte(i)}}}
		pieces = append(pieces, x)
	}
	logged := erasedEntries(audit.Entry{}, append(pieces, made("keynote", "", 1000), pieces[2]))
	if lost := lacking(logged[:2], logged); len(lost) != 1 || lost[0].Sessions[0].Hash[0] != 2 {
		t.Errorf("it lacks %+v", lost)
	}
}
