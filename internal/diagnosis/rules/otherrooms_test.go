package rules_test

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// otherRooms is the rooms on each relay, ten unless given, of which so many are hit from second 20 to second 30, or in the seconds given.
// Their votes are counted as real ones are.
type otherRooms struct {
	hit     map[string]int
	rooms   int
	seconds map[string][2]int
	err     error
	batches [][]string
	// voteless is a relay with no other rooms.
	voteless string
	// stopped has the relays that let nothing through, so that their rooms are dark.
	stopped map[string]bool
}

var relayOutage = regexp.MustCompile(`(?m)^\S+ (?:whole-)?relay (\w+)$`)

func stoppedIn(script string) map[string]bool {
	stopped := map[string]bool{}
	for _, event := range relayOutage.FindAllStringSubmatch(script, -1) {
		stopped[event[1]] = true
	}
	return stopped
}

func (o *otherRooms) Ask(questions ...relayvote.Question) (findings []relayvote.Finding, _ error) {
	var relays []string
	for _, q := range questions {
		relays = append(relays, q.Relay)
		failure := cmp.Or(o.seconds[q.Relay], [2]int{20, 30})
		sign := relayvote.Hit
		if o.stopped[q.Relay] {
			sign = relayvote.Dark
		}
		var tallies []relayvote.Tally
		for room := range cmp.Or(o.rooms, 10) {
			tally := relayvote.Tally{Room: relayvote.IDOf(q.Relay, fmt.Sprint(room)), First: epoch / 1000, Counts: make([]relayvote.Counts, sceneMs/1000)}
			for second := range tally.Counts {
				if room < o.hit[q.Relay] && second >= failure[0] && second < failure[1] {
					tally.Counts[second][sign] = 3
				} else {
					tally.Counts[second][relayvote.Fine] = 3
				}
			}
			tallies = append(tallies, tally)
		}
		if q.Relay == o.voteless {
			tallies = nil
		}
		findings = append(findings, relayvote.Judge(q, q.Reads(clock.Span{From: at(-120), To: at(100)}), tallies))
	}
	slices.Sort(relays)
	o.batches = append(o.batches, slices.Compact(relays))
	return findings, o.err
}

func TestOtherRooms(t *testing.T) {
	const (
		call      = "host relay=a sends=mic,cam\nv1 relay=a\n"
		pair      = "host v1 relay=a sends=mic,cam\n"
		twoRelays = "host relay=a sends=mic,cam\nv1 relay=b\n"
		keynote   = "host sam relay=a sends=mic,cam\nv1..12 relay=a\nw1..12 relay=b\n"
		soloist   = "host relay=a sends=mic,cam\nv1..12 relay=b\nw1..60 relay=a wavers=yes\n"
		gallery   = "host s1..7 v1 relay=a sends=mic,cam\nw1..3 relay=b\n"
	)
	for _, c := range []struct {
		name, script string
		hit          map[string]int
		want, asked  string
		cited        bool
	}{
		{"a call whose relay stops", call + "20..30 whole-relay a", map[string]int{"a": 10}, "relay a", "a", true},
		{"a call whose relay loses packets", call + "20..30 whole-relay a loss=45", map[string]int{"a": 10}, "relay a", "a", true},
		{"the same reports on a healthy relay", call + "20..30 uplink host loss=45", nil, "sender uplink host", "a", true},
		{"a lone viewer on a healthy relay", twoRelays + "20..30 downlink v1 loss=45", nil, "viewer downlink v1", "ab", true},
		{"a lone viewer whose relay fails", twoRelays + "20..30 relay b loss=45", map[string]int{"b": 10}, "relay b", "ab", true},
		{"rooms on the far relay suffer too", twoRelays + "20..30 link a b loss=45", map[string]int{"a": 10, "b": 4}, "relay a", "ab", true},
		{"a link that few rooms cross", twoRelays + "20..30 link a b loss=45", map[string]int{"b": 3}, "relay b", "ab", true},
		{"a failure at another time", call + "36..50 uplink host loss=45", map[string]int{"a": 10}, "sender uplink host", "a", true},
		{"healthy rooms acquit no relay that failed this one", "host relay=a sends=mic,cam\nv1..4 relay=a\n20..30 relay a loss=45", nil, "relay a", "a", false},
		{"both ends of a call on a healthy relay", pair + "20..30 both-ways host v1 loss=45", nil, "inconclusive", "a", true},
		{"both ends of a call on a failing relay", pair + "20..30 whole-relay a loss=45", map[string]int{"a": 10}, "relay a", "a", true},
		{"a relay fails some of a gallery's senders", gallery + "20..30 both-ways host s1 s2 loss=45", map[string]int{"a": 6}, "relay a", "a", true},
		{"a keynote's viewer", keynote + "x1..20 relay=a\n20..30 downlink v1 loss=45", nil, "viewer downlink v1", "", false},
		{"so few that a relay may have spared them by luck", keynote + "20..30 downlink v1 loss=45", nil, "viewer downlink v1", "a", false},
		{"a keynote's host", keynote + "20..30 uplink host", nil, "sender uplink host", "", false},
		{"a keynote's relay", keynote + "x1..12 relay=a\n20..30 relay a loss=45", nil, "relay a", "", false},
		{"so few that one provider may have them all", keynote + "20..30 relay a loss=45", nil, "relay a", "a", false},
		{"a keynote's only sender is out", soloist + "20..30 uplink host", nil, "sender uplink host", "", false},
		{"a keynote's only sender is capped", soloist + "20..30 uplink host loss=25 queue=400", nil, "sender uplink host", "", false},
		{"a keynote's only sender loses packets", soloist + "host w1..60 responses=yes\n30..45 uplink host loss=45", nil, "sender uplink host", "", false},
		{"the relay of a keynote's only sender loses packets", soloist + "host w1..60 responses=yes\n30..45 whole-relay a loss=45", nil, "relay a", "", false},
		{"the relay of a keynote's only sender stops", soloist + "20..30 whole-relay a", nil, "relay a", "", false},
		{"nothing wrong", call, map[string]int{"a": 10}, "none", "", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			room, others := newRoom(t, parseScene(t, c.script).play(), nil), &otherRooms{hit: c.hit, stopped: stoppedIn(c.script)}
			v := must(rules.Judge(room, "v1", wholeSpan, rules.Options{Others: others}))(t)
			if asked := strings.Join(slices.Concat(others.batches...), ""); blame(v.Blame) != c.want || asked != c.asked || len(others.batches) > 1 {
				t.Errorf("[%s] %s It asked about %q; want %s, and %q", v.Branch, v.Sentence, others.batches, c.want, c.asked)
			}
			cited := slices.ContainsFunc(v.Witnesses, func(w verdict.Witness) bool { return w.OtherRoom })
			alone := must(rules.Judge(room, "v1", wholeSpan, rules.Options{}))(t)
			if cited != c.cited || cited != (v.Digest != alone.Digest) || v.WitnessCount != len(v.Witnesses) {
				t.Errorf("other rooms are witnesses: %t, and change the digest: %t; want %t", cited, v.Digest != alone.Digest, c.cited)
			}
		})
	}
}

// A relay need not report the packets that an outage cost, so a host's count of none does not convict it.
func TestALostHostConvictsNoHealthyRelay(t *testing.T) {
	t.Parallel()
	for _, audience := range []string{"v1..4 relay=a", "v1..60 relay=a", "v1..12 relay=a\nw1..12 relay=b", "v1..60 relay=b"} {
		for _, c := range []struct {
			script string
			hit    int
			want   string
		}{
			{"20..30 uplink host", 0, "inconclusive"},
			{"host backoff=no\n20..30 uplink host", 0, "inconclusive"},
			{"20..30 whole-relay a", 10, "relay a"},
		} {
			room := newRoom(t, parseScene(t, "host relay=a sends=mic,cam lies=fine\n"+audience+"\n"+c.script).play(), nil)
			for _, person := range []string{"v1", "host"} {
				v := must(rules.Judge(room, person, wholeSpan, rules.Options{Others: &otherRooms{hit: map[string]int{"a": c.hit}, stopped: stoppedIn(c.script)}}))(t)
				if blame(v.Blame) != c.want {
					t.Errorf("%q, %q, %s: [%s] %s; want %s", audience, c.script, person, v.Branch, v.Sentence, c.want)
				}
			}
		}
	}
	// The host's round trip stands still while the viewers' go on changing.
	room := newRoom(t, parseScene(t, "host relay=a sends=mic,cam lies=fine wavers=yes\nv1..60 relay=a wavers=yes\n20..34 uplink host").play(), nil)
	if v := must(rules.Judge(room, "v1", wholeSpan, rules.Options{}))(t); blame(v.Blame) != "sender uplink host" {
		t.Errorf("[%s] %s", v.Branch, v.Sentence)
	}
}

// A relay that only senders are attached to has no votes. When it fails, the rooms that it feeds are hit on their viewers' relay.
func TestAnIngestRelaysFailureIsNotBlamedOnOthers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fault string
		hit   int
		want  string
	}{
		{"whole-relay in loss=45", 10, "inconclusive"},
		{"whole-relay in loss=45", 3, "inconclusive"},
		{"relay b loss=45", 10, "relay b"},
		{"whole-relay in loss=45\n15..91 missing host", 10, "inconclusive"},
		{"uplink host loss=45", 0, "inconclusive"},
		{"uplink host loss=25 queue=400", 0, "sender uplink host"},
		{"whole-relay b loss=25 queue=400", 10, "relay b"},
	} {
		room := newRoom(t, parseScene(t, "host relay=in sends=mic,cam\nv1..3 relay=b\n20..30 "+c.fault).play(), nil)
		others := &otherRooms{hit: map[string]int{"b": c.hit}, voteless: "in"}
		if v := must(rules.Judge(room, "v1", wholeSpan, rules.Options{Others: others}))(t); blame(v.Blame) != c.want {
			t.Errorf("%s, with %d rooms hit: [%s] %s; want %s", c.fault, c.hit, v.Branch, v.Sentence, c.want)
		}
	}
}

// A room that spans two relays is hit on both when one fails, so a third of a healthy relay's rooms can be hit together.
func TestSpilloverConvictsNoRelay(t *testing.T) {
	t.Parallel()
	for hit, want := range map[int]string{1: "viewer downlink v1", 7: "inconclusive", 20: "relay a"} {
		room := newRoom(t, parseScene(t, "host relay=a sends=mic,cam\nv1 relay=a\n20..30 downlink v1 loss=45").play(), nil)
		others := &otherRooms{rooms: 20, hit: map[string]int{"a": hit}}
		if v := must(rules.Judge(room, "v1", wholeSpan, rules.Options{Others: others}))(t); blame(v.Blame) != want || v.WitnessCount != 22 {
			t.Errorf("with %d of 20 rooms hit: [%s] %s It has %d witnesses; want %s", hit, v.Branch, v.Sentence, v.WitnessCount, want)
		}
	}
}

func TestASpanThatIsNotOverIsNobodysDebt(t *testing.T) {
	room := newRoom(t, parseScene(t, "host relay=a sends=mic,cam\nv1..12 relay=a\n20..30 downlink v1\n40..91 missing v1").play(), nil)
	for now, want := range map[int64]string{at(41): "the rest is still to come", at(50): "V1's reports on the rest are missing"} {
		if v := must(rules.Judge(room, "v1", wholeSpan, rules.Options{Now: now}))(t); !strings.Contains(v.Sentence, want) {
			t.Errorf("%q does not say %q", v.Sentence, want)
		}
	}
}

func TestOtherRoomsOutOfReachGiveNoVerdict(t *testing.T) {
	room := newRoom(t, parseScene(t, "host relay=a sends=mic,cam\nv1 relay=a\n20..30 whole-relay a").play(), nil)
	if v, err := rules.Judge(room, "v1", wholeSpan, rules.Options{Others: &otherRooms{err: errOutOfReach}}); !errors.Is(err, errOutOfReach) {
		t.Errorf("got %v, %v", v, err)
	}
}

// Whoever asks about a shared fault gets one culprit: a viewer on any relay, or the sender.
func TestOneEpisodeHasOneCulprit(t *testing.T) {
	t.Parallel()
	for _, room := range []string{
		"host relay=a sends=mic,cam\nv1..3 relay=a\nv4 relay=b",
		"host v1 relay=a sends=mic,cam\nv2..4 relay=b",
		"host v1..4 relay=a sends=mic,cam",
		"host relay=a sends=mic,cam\nv1..2 relay=b\nv3..4 relay=c",
	} {
		for fault, hit := range map[string]int{
			"uplink host": 0, "uplink host loss=40": 0, "uplink host loss=25 queue=400": 0, "both-ways host": 0, "encoder host": 0, "dead host": 0,
			"whole-relay a": 10, "whole-relay a loss=40": 10, "whole-relay a loss=25 queue=400": 10,
		} {
			scene := newRoom(t, parseScene(t, room+"\nhost v1..4 wavers=yes\n20..30 "+fault).play(), nil)
			for _, others := range []relayvote.Others{nil, &otherRooms{hit: map[string]int{"a": hit}}} {
				culprits := map[string]string{}
				for _, person := range []string{"host", "v1", "v2", "v4"} {
					culprits[must(rules.Judge(scene, person, wholeSpan, rules.Options{Others: others}))(t).Culprit] = person
				}
				if len(culprits) > 1 {
					t.Errorf("%q, %s, with other rooms %t: %v", room, fault, others != nil, culprits)
				}
			}
		}
	}
}

// Compare finds nobody hit beside spared neighbours, as these rooms are hit as a whole.
func (o *otherRooms) Compare(questions ...relayvote.Question) ([]relayvote.Control, error) {
	return make([]relayvote.Control, len(questions)), o.err
}

// Survey finds no relay that fails its people one at a time.
func (o *otherRooms) Survey(questions ...relayvote.Question) ([]relayvote.Survey, error) {
	return make([]relayvote.Survey, len(questions)), o.err
}
