package rules_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
)

// restlessFleet has some people in trouble on every relay, so that its totals acquit each of them.
type restlessFleet struct{ *otherRooms }

func (r restlessFleet) Ask(questions ...relayvote.Question) ([]relayvote.Finding, error) {
	findings, err := r.otherRooms.Ask(questions...)
	for i := range findings {
		findings[i].SinglesOut = true
	}
	return findings, err
}

func (restlessFleet) Compare(questions ...relayvote.Question) ([]relayvote.Control, error) {
	return slices.Repeat([]relayvote.Control{relayvote.Widespread}, len(questions)), nil
}

func TestTroubleElsewhereBlamesNoViewerWhoseNeighboursAloneWereHit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, script, want string }{
		{"many on another relay were spared", "v1..12 relay=a\nw1..40 relay=b\n20..30 relay a loss=45", "relay a"},
		{"a few on another relay were spared", "v1..5 relay=a\nw1..5 relay=b\n20..30 relay a loss=45", "inconclusive"},
		{"nobody watches on another relay", "v1..5 relay=a\n20..30 relay a loss=45", "inconclusive"},
		{"some were hit on both relays", "v1..8 relay=a\nw1..8 relay=b\n20..30 downlink v1 v2 v3 w1 w2 w3 loss=45", "viewer downlink v1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			room := newRoom(t, parseScene(t, "host relay=a sends=mic,cam\n"+c.script).play(), nil)
			v := must(rules.Judge(room, "v1", wholeSpan, rules.Options{Others: restlessFleet{&otherRooms{}}}))(t)
			if blame(v.Blame) != c.want {
				t.Errorf("[%s] %s; want %s", v.Branch, v.Sentence, c.want)
			}
		})
	}
}
