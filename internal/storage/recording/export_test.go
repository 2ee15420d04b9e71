package recording_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"example.com/freezeframe/internal/storage/recording"
)

func TestEveryCutOfAnExportIsNoticed(t *testing.T) {
	const session = `{"type":"session","room":"r","session":"s","participant":"\"export\":\"end\""}` + "\n"
	line := func(seq int, more string) string {
		return fmt.Sprintf(`{"type":"report","room":"r","session":"s","seq":%d,"t":5000%s}`+"\n", seq, more)
	}
	late := line(0, `,"late":true`)
	read := func(text string) error {
		return recording.Read("export", iotest.OneByteReader(strings.NewReader(text)), func(*recording.Line) error { return nil })
	}
	for _, plain := range []string{"", session, session + session, session + late, session + late + line(1, "") + line(2, "") + late} {
		for _, size := range []int{1, 7, len(session), 1000} {
			var out bytes.Buffer
			export := recording.NewExport(&out)
			for piece := range slices.Chunk([]byte(plain), size) {
				if _, err := export.Write(piece); err != nil || strings.HasSuffix(out.String(), "}") || strings.HasSuffix(out.String(), "\n") {
					t.Fatalf("an export that broke off here would end with a whole line: %q, %v", out.String(), err)
				}
			}
			if err := export.Finish(); err != nil {
				t.Fatal(err)
			}
			text := out.String()
			unmarked := strings.NewReplacer(`,"export":"start"`, "", `,"export":"end"`, "").Replace(text)
			sorted := slices.Sorted(strings.Lines(text))
			if !slices.Equal(slices.Sorted(strings.Lines(unmarked)), slices.Sorted(strings.Lines(plain))) {
				t.Fatalf("%q became %q", plain, text)
			}
			if err := errors.Join(read(text), read(text+text), read(strings.Join(sorted, ""))); err != nil {
				t.Errorf("%q: %v", text, err)
			}
			for cut := 1; cut < len(text)-1; cut++ {
				// A file that ends with a whole line may be a subset, and a download may not.
				_, download := io.ReadAll(recording.Whole(strings.NewReader(text[:cut])))
				if subset := strings.HasSuffix(strings.TrimSpace(text[:cut]), "}"); (read(text[:cut]) == nil) != subset || subset && download == nil {
					t.Errorf("%q gives %v, and as a download %v", text[:cut], read(text[:cut]), download)
				}
			}
			if strings.Contains(plain, line(1, "")) {
				if _, err := io.ReadAll(recording.Whole(strings.NewReader(strings.ReplaceAll(text, late, "")))); err != nil {
					t.Errorf("without its late reports: %v", err)
				}
			}
		}
	}
}
