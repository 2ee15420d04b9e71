package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/recording"
)

// A provider fails people on three relays, of which the room uses two. Its export has no votes on the third, only the totals.
func TestAnExportCarriesTheControl(t *testing.T) {
	const path = "../../internal/tools/grade/testdata/cases/model-provider-loses-packets/recording.jsonl.gz"
	all, alone, text := exportOf(t, path, "r")
	if totals := bytes.Count(text, []byte(`"type":"control"`)); totals < 3 {
		t.Errorf("the export has %d totals, of three relays", totals)
	}
	span := clock.Span{From: 1799089995000, To: 1799090065000}
	for _, person := range []string{"cas", "emr"} {
		want, err := all.Service().Verdict(t.Context(), "r", person, span, query.Options{})
		got, failed := alone.Service().Verdict(t.Context(), "r", person, span, query.Options{})
		if err := errors.Join(err, failed); err != nil {
			t.Fatal(err)
		}
		if want.Rule != "viewer-widespread" || got.Digest != want.Digest {
			t.Errorf("all rooms give %q, and the export %q", want.Sentence, got.Sentence)
		}
	}
}

// Who shares the viewer's provider is read from the room's own sessions, so its export acquits the relay too.
func TestAnExportShowsWhoseProviderFailsThemInTurn(t *testing.T) {
	t.Parallel()
	all, alone, _ := exportOf(t, "../../internal/tools/grade/testdata/misjudged/provider-in-bouts/recording.jsonl.gz", "Ar0")
	span := clock.Span{From: 1799100115224, To: 1799100128426}
	want, err := all.Service().Verdict(t.Context(), "Ar0", "Ar0-p2", span, query.Options{})
	got, failed := alone.Service().Verdict(t.Context(), "Ar0", "Ar0-p2", span, query.Options{})
	if err := errors.Join(err, failed); err != nil {
		t.Fatal(err)
	}
	if want.Culprit != "Ar0-p2" || got.Digest != want.Digest {
		t.Errorf("all rooms give %q, and the export %q", want.Sentence, got.Sentence)
	}
}

// exportOf loads a recording, and the export of one of its rooms, which it also returns as text.
func exportOf(t *testing.T, path, room string) (all, alone *offline.Rooms, _ []byte) {
	t.Helper()
	recorded, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	export := func(w io.Writer) error {
		return recording.EachLine(path, bytes.NewReader(recorded), func(_ recording.Position, text []byte) error {
			var line recording.Line
			if err := line.Parse(slices.Clone(text)); err != nil || line.Room != room {
				return err
			}
			_, err := w.Write(append(slices.Clone(text), '\n'))
			return err
		})
	}
	all, alone = offline.New(offline.Options{}), offline.New(offline.Options{})
	var text bytes.Buffer
	err = errors.Join(all.Load(t.Context(), path, bytes.NewReader(recorded)), export(&text), all.Service().ExportEvidence(t.Context(), room, export, &text))
	if err := errors.Join(err, alone.Load(t.Context(), "export", bytes.NewReader(text.Bytes()))); err != nil {
		t.Fatal(err)
	}
	return all, alone, text.Bytes()
}

// The relay failed all its ten rooms, in a restless fleet. A healthy room's relay has the same total, which thus seems to spare one room of eleven.
func TestARelayIsBlamedThoughAStrangerSharesItsTotal(t *testing.T) {
	const room, relay = "faults-1-calla-1799575887733", "shared-1-1799575887733"
	rooms, _, _ := exportOf(t, "testdata/stranger-in-a-total.jsonl.gz", room)
	span := clock.Span{From: 1799575899000, To: 1799575909000}
	if v := orPanic(rooms.Service().Verdict(t.Context(), room, "u-1", span, query.Options{})); v.Culprit != relay {
		t.Errorf("the verdict is %q", v.Sentence)
	}
}

// Each relay failed all its ten rooms. A fifth of the rooms that have a relay to themselves are in trouble at any time, and no more were then.
func TestARelayIsBlamedInARestlessFleet(t *testing.T) {
	for opened, from := range map[string]int64{"1799582594745": 1799582606000, "1799582137694": 1799582114000} {
		room, relay := "faults-1-calla-"+opened, "shared-1-"+opened
		rooms, _, _ := exportOf(t, "testdata/restless-fleet-"+opened+".jsonl.gz", room)
		span := clock.Span{From: from, To: from + 10_000}
		if v := orPanic(rooms.Service().Verdict(t.Context(), room, "u-1", span, query.Options{})); v.Culprit != relay {
			t.Errorf("the verdict is %q", v.Sentence)
		}
	}
}

// A busy, healthy relay would thin out the trouble of one that fails its viewers in turn.
func TestAChronicRelayIsBlamedThoughAStrangerSharesItsTotal(t *testing.T) {
	const path, relay = "../../internal/tools/grade/testdata/cases/model-relay-chronic/recording.jsonl.gz", "lon-2"
	rooms, _, _ := exportOf(t, path, "lon-2-r0")
	stranger := ""
	for n := 0; relayvote.TotalID(stranger) != relayvote.TotalID(relay); n++ {
		stranger = fmt.Sprint("r", n)
	}
	span := clock.Span{From: 1799090125000, To: 1799090260000}
	calm := relayvote.Tally{First: span.From/1000 - 300, Counts: slices.Repeat([]relayvote.Counts{{relayvote.Fine: 5}}, 600)}
	var text bytes.Buffer
	lines := recording.NewWriter(&text)
	for n := range 500 {
		calm.Room = relayvote.IDOf(stranger, fmt.Sprint(n))
		orPanic(0, lines.Evidence(&recording.Evidence{Relay: stranger, Tally: calm}))
	}
	orPanic(0, errors.Join(lines.Flush(), rooms.Load(t.Context(), "the stranger's rooms", &text)))
	if v := orPanic(rooms.Service().Verdict(t.Context(), "lon-2-r0", "lon-2-r0-v0", span, query.Options{})); v.Culprit != relay {
		t.Errorf("the verdict is %q", v.Sentence)
	}
}
