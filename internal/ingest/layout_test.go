package ingest_test

import (
	"testing"

	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/report"
)

func TestAClientThatComesBackHasItsLayoutParsedOnce(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		hello := func(tracks int) *ingest.Layout {
			s, err := r.Open(anna, func() {})
			r.want(err, "")
			defer s.Close()
			layout, err := s.ParseLayout(report.AppendLayout(nil, &watching(0, 1, tracks, invented)[0]))
			r.want(err, "")
			return layout
		}
		first := hello(2)
		if hello(2) != first {
			r.Error("the same layout was parsed again")
		}
		if hello(3) == first {
			r.Error("another layout was taken for the last")
		}
	})
}
