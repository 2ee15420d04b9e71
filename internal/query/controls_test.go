package query_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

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
