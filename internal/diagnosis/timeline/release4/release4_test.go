package release4_test

import (
	"compress/gzip"
	"os"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query/offline"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The file has the questions that release 4.0.0 put to the recording's rooms, and its own lanes' answers, as they travel.
// They are for each room's summary, its victims and its reconnections.
func TestATollOfRelease4GetsThatReleasesAnswer(t *testing.T) {
	recording := must(os.Open("testdata/recording.jsonl.gz"))
	defer recording.Close()
	rooms := offline.New(offline.Options{})
	must(0, rooms.Load(t.Context(), "recording", must(gzip.NewReader(recording))))
	var tolls []struct {
		Room             string
		Question, Answer []byte
	}
	must(0, cborenc.Unmarshal(must(os.ReadFile("testdata/tolls.cbor")), &tolls))
	var lostMs int64
	for _, toll := range tolls {
		var question scan.Question
		var want, got timeline.Toll
		must(0, cborenc.Unmarshal(toll.Question, &question))
		must(0, cborenc.Unmarshal(toll.Answer, &want))
		answer, err := must(rooms.Open(t.Context(), toll.Room)).Ask(t.Context(), &question)
		if err != nil {
			t.Fatalf("%s: %v", toll.Room, err)
		}
		must(0, cborenc.Unmarshal(cborenc.Marshal(answer.Toll), &got))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s has %+v and %d victims, want %+v and %d", toll.Room, got.All, len(got.Victims), want.All, len(want.Victims))
		}
		lostMs += want.All.LostMs
	}
	if lostMs == 0 {
		t.Error("nobody lost any time")
	}
}
