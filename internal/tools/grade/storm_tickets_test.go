package grade

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// stormTicket is a first call in a real storm. Its times are in ms from the storm's start.
type stormTicket struct {
	seed  uint64
	twist mix.Twist
	start int64
	// viewers is the room's size, and open is when it is open.
	viewers           int
	open              world.Span
	participant       string
	from, to, askedAt int64
}

// skipIfShort leaves a large room out of the short run, which is the race detector's and would take minutes over it.
func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("a large room")
	}
}

// replayOfSeats has only the first few seats of a mix, and one more.
func replayOfSeats(m *mix.Mix, first, further int) *replay {
	r := &replay{Rooms: offline.New(offline.Options{})}
	for seat := range m.Seats() {
		if seat >= first && seat != further {
			continue
		}
		for nth, stream := 1, m.Stream(seat, 0); stream != nil; nth, stream = nth+1, m.Stream(seat, nth) {
			r.streams = append(r.streams, stream)
		}
	}
	return r
}

// judge judges it on what has been delivered by then, of the person's reports and of so many seats'.
func (s *stormTicket) judge(t *testing.T, seats int) *verdict.Verdict {
	t.Helper()
	start := s.start
	m, err := mix.New(mix.Config{
		Seed: s.seed, Twist: s.twist, Seats: s.viewers, Keynote: s.viewers,
		Start: start, KeynoteStart: start + s.open.From, Length: time.Duration(s.open.To) * time.Millisecond, Storm: world.Span{From: start, To: start + 240_000},
	})
	if err != nil {
		t.Fatal(err)
	}
	number, err := strconv.Atoi(strings.TrimPrefix(s.participant, "u-"))
	if err != nil {
		t.Fatal(err)
	}
	r := replayOfSeats(m, seats, (number-1)%s.viewers)
	if err := r.until(start + s.askedAt); err != nil {
		t.Fatal(err)
	}
	v, err := r.judge(t.Context(), truth.Ticket{Room: m.Room(0).ID, Participant: s.participant, From: start + s.from, To: start + s.to})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// See journal/bugs/first-answers-in-a-storm.md.
func TestFirstAnswersInAStorm(t *testing.T) {
	t.Parallel()
	small := func(seed uint64, twist mix.Twist, participant string, from, to, askedAt int64) stormTicket {
		return stormTicket{seed, twist, scenario.DefaultStart, 1100, world.Span{From: -150_000, To: 300_000}, participant, from, to, askedAt}
	}
	keynote := func(participant string, from, to, askedAt int64) stormTicket {
		return stormTicket{202, "", 1_799_563_168_000, 60_000, world.Span{From: -695_000, To: 242_000}, participant, from, to, askedAt}
	}
	for _, c := range []struct {
		situation string
		ticket    stormTicket
		seats     int
		culprit   string
		// mayDoubt says that the reports do not prove it.
		mayDoubt bool
	}{
		{"a device stalls just before the uplink of a sender whose reports are held", keynote("u-80995", 89_386, 176_074, 176_074), 200, "u-80995", false},
		{"a viewer's own loss comes just before that uplink's", keynote("u-90669", 117_561, 145_921, 151_774), 60, "u-3", false},
		{"a device stalls as its relay's fault ends", small(15, mix.Steps, "u-848", 77_921, 207_555, 207_555), 1100, "u-848", true},
		{"a few clocks run ahead of the present as a fault begins", small(16, mix.Steps, "u-11", -120_000, 180_000, 96_792), 1100, "u-2", false},
		{"a clock with no exchanges has stepped back, and an uplink fails", small(11, mix.Steps, "u-268", -113_562, 132_607, 132_607), 200, "u-3", true},
		{"it has stepped, and the viewer's relay fails", small(7, mix.Steps, "u-773", -143_286, 148_659, 148_659), 200, "fra-10000-3", true},
		{"it has stepped so far ahead that the loss is not read", small(11, mix.Steps, "u-880", 83_617, 101_948, 160_607), 200, "u-1", true},
		{"a report is a minute long, in which some on every relay have trouble", small(34, mix.Tabs, "u-411", 39_587, 64_575, 140_058), 1100, "lhr-10000-1", false},
		{"it lacks a second of speech, which is little for so long a time", small(340, mix.Tabs, "u-453", 36_072, 55_717, 91_580), 60, "u-3", true},
		{"it holds two faults, of which the worse is over before the span", small(13100002, mix.Tabs, "u-438", 117_482, 138_816, 143_279), 1100, "fra-10000-8", false},
		{"it holds a sender's fault, and an earlier one of that sender's relay", small(13100012, mix.Tabs, "u-230", -60_000, 240_000, 120_616), 1100, "u-1", false},
		{"two of them hold faults of two senders and of the relay", small(13100014, mix.Tabs, "u-1064", -60_000, 240_000, 300_000), 1100, "gru-10000-2", false},
		{"a light fault is split between two of them", small(13100002, mix.Tabs, "u-687", -135_328, 67_078, 69_968), 40, "u-1", true},
		{"the one with the worst fault ends too late to be read", small(13100004, mix.Tabs, "u-287", -241_043, 58_957, 100_000), 1100, "gru-10000-14", true},
		{"its own loss may lie in the span, beside a lesser one that was shared", small(13100007, mix.Tabs, "u-1038", 71_424, 87_887, 120_000), 1100, "u-1038", true},
		{"it ends as a sender's outage begins", small(13100008, mix.Tabs, "u-227", -120_000, 180_000, 28_591), 1100, "u-1", true},
		{"the sender's reports cover only its part before their outage", small(13100005, mix.Tabs, "u-396", -45_311, 134_689, 135_000), 1100, "u-1", true},
		{"a speaker's outage goes on through their relay's lighter loss, and both end together", small(13100009, "", "u-543", 2000, 25_000, 60_000), 1100, "u-2", false},
		{"the uplink that failed first still holds its speaker's reports up", small(13160005, mix.Tabs, "u-265", -139_844, 40_156, 42_121), 1100, "u-3", true},
		{"a speaker's uplink and the viewer's relay cost about as much", small(314, "", "u-100", 75_264, 96_435, 143_418), 1100, "u-1", false},
		{"a viewer's outage lies between two bouts of their relay's loss", small(314, "", "u-1049", 38_600, 53_310, 115_418), 1100, "u-1049", true},
		{"a viewer's brief loss runs into a sender's long outage", small(322, "", "u-526", -60_000, 240_000, 125_314), 200, "u-2", false},
		{"a speaker's own relay fails 1.5 s after their uplink, and is back a second sooner", small(324, "", "u-194", 41_238, 60_662, 120_788), 400, "u-2", true},
		{"it fails 3.5 s after, and is back well before", small(1541, "", "u-13", 1000, 20_000, 110_000), 400, "u-3", false},
		{"the viewer reloads after both have begun", small(351, "", "u-595", 36_913, 56_187, 56_187), 600, "u-2", true},
		{"the speaker has yet to be told of their outage", small(365, "", "u-672", -120_000, 180_000, 94_505), 1100, "u-2", true},
		{"a stepped clock puts a relay's fault at the time of a sender's", small(335, mix.Steps, "u-303", -60_000, 240_000, 106_395), 1100, "sin-10000-6", true},
		{"an uplink loses so much that no frame of a small picture comes whole", small(313, "", "u-562", 84269, 107181, 107181), 40, "u-1", false},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			if c.seats > 60 {
				skipIfShort(t)
			}
			if v := c.ticket.judge(t, c.seats); v.Culprit != c.culprit && (!c.mayDoubt || v.Side != verdict.Inconclusive) {
				t.Errorf("[%s] %s The culprit is %s", v.Branch, v.Sentence, c.culprit)
			}
		})
	}
}

func TestFaultsThatMeetAreNotMistakenForEachOther(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, c := range []struct {
		situation, kind string
		seed            uint64
		room            int
	}{
		{"a broken release beside a brief cap", "release-no-picture", 12000018, 56},
		{"a relay that drops the bursts of many rooms at other times", "shared-drops-bursts", 12000001, 36},
		{"an uplink's loss that is booked after the core", "unforwarded-silence", 12000011, 0},
		{"a lesser fault of the viewer's link beside a link between relays", "shared-link", 12000003, 13},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			holdRightOrInconclusive(t, oneRoomOf(t, c.kind, c.seed, c.room, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
		})
	}
}

// A relay's outage inside a provider's fault books loss to senders whose uplinks are well.
func TestARelaysOutageAmongManyFailedLinesGivesNoSenderAnIncident(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed, sender := range map[uint64]string{12000015: "u-280001000", 12000019: "u-120001000"} {
		r := newReplay(kindsOf(t, "provider-and-relay")[0].Build(seed, scenario.Options{NoTags: true}), offline.Options{})
		if err := r.until(math.MaxInt64); err != nil {
			t.Fatal(err)
		}
		found, err := r.incidents(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range found {
			if i.Culprit == sender {
				t.Error(i.Sentence)
			}
		}
	}
}

// The relay cuts off half of its people, and a speaker is among them.
func TestARelayThatFailsHalfOfACrowdAndItsSenderIsBlamed(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const start = scenario.DefaultStart
	m, err := mix.New(mix.Config{Seed: 1, Start: start, Length: 150 * time.Second, Seats: 11_000, Keynote: 9000, Relays: 6, Wide: true})
	if err != nil {
		t.Fatal(err)
	}
	r := replayOfSeats(m, 1800, 3305)
	if err := r.untilInParallel(start + 120_000); err != nil {
		t.Fatal(err)
	}
	v, err := r.judge(t.Context(), truth.Ticket{Room: m.Room(0).ID, Participant: "u-3306", From: start + 70_000, To: start + 100_000})
	if err != nil {
		t.Fatal(err)
	}
	if v.Culprit != "sin-1000" || strings.Contains(v.Sentence, "answered none") {
		t.Errorf("[%s] %s", v.Branch, v.Sentence)
	}
}
