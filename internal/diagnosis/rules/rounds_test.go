package rules_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/rules"
)

const (
	twoSenders = "host sam relay=a sends=mic,cam\n"
	oneSender  = "host relay=a sends=mic,cam\n"
)

func TestRoundsOfATicket(t *testing.T) {
	for _, c := range []struct {
		name, script, person string
		want                 int
	}{
		{"nothing wrong", twoSenders + "v1..3 relay=a", "v1", 1},
		{"a downlink in a crowd", twoSenders + "v1..12 relay=a\n20..30 downlink v1", "v1", 3},
		{"an uplink in a crowd", twoSenders + "v1..12 relay=a\n20..30 uplink host", "v1", 3},
		{"a downlink among few, who are counted", twoSenders + "v1..3 relay=a\n20..30 downlink v1", "v1", 4},
		{"two of those", twoSenders + "v1..3 relay=a\n10..18 downlink v1\n30..40 downlink v1", "v1", 4},
		{"the only sender's outage, with the peers' round trips", oneSender + "v1..3 relay=a wavers=yes\n20..30 uplink host", "v1", 4},
		{"three of those", oneSender + "v1..3 relay=a wavers=yes\n10..16 uplink host\n25..31 uplink host\n40..47 uplink host", "v1", 4},
		{"a sender who lost another", twoSenders + "v1..12 relay=a\n20..30 uplink host", "sam", 3},
	} {
		room := newRoom(t, parseScene(t, c.script).play(), nil)
		if must(rules.Judge(room, c.person, wholeSpan, rules.Options{}))(t); room.rounds != c.want {
			t.Errorf("%s: %d rounds, want %d", c.name, room.rounds, c.want)
		}
	}
}

func TestACrowdIsAskedOnlyAboutWhatCouldBeTheWorstEpisode(t *testing.T) {
	for _, c := range []struct {
		name, events string
		all, fewer   int
	}{
		{"lesser ones", "8..13 downlink v1\n20..30 downlink v1\n42..50 uplink sam", 3, 1},
		{"two that could be one worse fault", "8..18 uplink sam\n30..37 uplink host\n38..45 uplink sam", 3, 3},
		{"flaps too far apart to be joined", "8..12 uplink host\n16..22 uplink host\n26..30 uplink host\n34..38 uplink host", 4, 1},
		{"one beside the worst", "20..30 uplink sam\n27..40 uplink host", 2, 2},
	} {
		accounts := parseScene(t, twoSenders+"v1..12 relay=a\n"+c.events).play()
		small, crowd := newRoom(t, accounts, nil), newRoom(t, accounts, nil)
		want := must(rules.Judge(small, "v1", wholeSpan, rules.Options{}))(t)
		got := must(rules.Judge(crowd, "v1", wholeSpan, rules.Options{Audience: 60_000}))(t)
		if got.Digest != want.Digest || len(got.OtherEpisodes) != len(want.OtherEpisodes) {
			t.Errorf("%s: %q with %d others, want %q with %d", c.name, got.Sentence, len(got.OtherEpisodes), want.Sentence, len(want.OtherEpisodes))
		}
		if small.probes != c.all || crowd.probes != c.fewer {
			t.Errorf("%s: %d probes, and %d in a crowd; want %d and %d", c.name, small.probes, crowd.probes, c.all, c.fewer)
		}
	}
}

func TestACrowdsTicketOnAFreshFaultTakesNoFurtherRound(t *testing.T) {
	for name, events := range map[string]string{
		"with a roll call":             "20..30 uplink host\n33..90 missing host sam v1..12",
		"with the viewers before it":   "20..30 uplink host\n20..90 missing host",
		"with a roll call and viewers": "20..30 uplink host\n20..90 missing host\n33..90 missing sam v1..12",
	} {
		accounts := parseScene(t, twoSenders+"v1..6 relay=a\nv7..12 relay=b\n"+events).play()
		small, crowd := newRoom(t, accounts, nil), newRoom(t, accounts, nil)
		want := must(rules.Judge(small, "v1", wholeSpan, rules.Options{}))(t)
		got := must(rules.Judge(crowd, "v1", wholeSpan, rules.Options{Audience: 60_000}))(t)
		if got.Blame != want.Blame || got.Culprit != "host" || crowd.rounds != 3 || small.rounds <= 3 {
			t.Errorf("%s: %q in %d rounds, and outside a crowd %q in %d", name, got.Sentence, crowd.rounds, want.Sentence, small.rounds)
		}
	}
}

// See journal/bugs/blip-filled-coarse-ticks.md.
func TestInACrowdARelaysBlipDoesNotExplainAViewersOwnOutage(t *testing.T) {
	for from := 20; from < 24; from++ {
		events := fmt.Sprintf("%d..%d downlink v1\n%d.5..%d.5 relay a loss=40", from, from+5, from+1, from+2)
		room := newRoom(t, parseScene(t, "host relay=b sends=mic,cam\nv1..12 relay=a\nv13..16 relay=b\n"+events).play(), nil)
		if got := must(rules.Judge(room, "v1", wholeSpan, rules.Options{Audience: 60_000}))(t); got.Culprit != "v1" {
			t.Errorf("from %d s: %s", from, got.Sentence)
		}
	}
}

func TestInACrowdWhatMayBeASwitchDoesNotHideASureLoss(t *testing.T) {
	accounts := parseScene(t, twoSenders+"v1..12 relay=a\n8..13 downlink v1\n30..45 uplink host\n25..90 missing host\n42..90 missing sam v1..12").play()
	want := must(rules.Judge(newRoom(t, accounts, nil), "v1", wholeSpan, rules.Options{}))(t)
	if got := must(rules.Judge(newRoom(t, accounts, nil), "v1", wholeSpan, rules.Options{Audience: 60_000}))(t); got.Blame != want.Blame || got.Culprit != "v1" {
		t.Errorf("%q, and outside a crowd %q", got.Sentence, want.Sentence)
	}
}
