package rules_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

var wholeSpan = clock.Span{From: at(5), To: at(55)}

// randomScript has any people and any events, whether or not they make sense together.
func randomScript(dice *rand.Rand) string {
	pick := func(values ...string) string { return values[dice.IntN(len(values))] }
	var b strings.Builder
	b.WriteString("p0 relay=a sends=mic,cam\n")
	for i := 1; i < 6; i++ {
		fmt.Fprintln(&b, fmt.Sprint("p", i), pick("relay=a", "relay=b"), pick("", "", "", "sends=mic,cam", "sends=screen"),
			pick("", "", "", "every=5", "every=0.5", "every=30", "joins=22", "leaves=25", "crashes=24", "as=p0", "skew=3"),
			pick("", "", "", "omit=relay", "omit=lost", "omit=packets", "omit=freeze_ms,concealed_ms", "lies=fine", "lies=hurt"))
	}
	for range 1 + dice.IntN(5) {
		from := dice.IntN(60)
		fmt.Fprintf(&b, "%d..%d %s p%d %s to=b by=2 %s\n", from, from+1+dice.IntN(40), pick(eventNames...), dice.IntN(6), pick("a", "b"), pick("", "loss=45"))
	}
	return b.String()
}

// garble gives one session's numbers and times any value that a client could send.
func garble(a *account.Account, dice *rand.Rand) {
	wild := func(n *report.Num) {
		if dice.IntN(8) == 0 {
			*n = []report.Num{0, report.N(0), report.N(-5), report.N(report.MaxNum), report.N(-report.MaxNum), report.Thousandths(1)}[dice.IntN(6)]
		}
	}
	for i := range a.Reports {
		r := &a.Reports[i]
		if wild(&r.RTT); dice.IntN(10) == 0 {
			r.Dur = report.N([]int{0, 1, 59_000, report.MaxDur}[dice.IntN(4)])
			r.At = clock.Placement{End: r.At.End + dice.Int64N(60_000) - 30_000, Err: dice.Int32N(1 << dice.IntN(31))}
		}
		for j := range r.Sent {
			for _, n := range []*report.Num{&r.Sent[j].Packets, &r.Sent[j].Lost, &r.Sent[j].Frames} {
				wild(n)
			}
		}
		for j := range r.Received {
			t := &r.Received[j]
			for _, n := range []*report.Num{&t.Packets, &t.Lost, &t.Jitter, &t.FramesReceived, &t.FramesDecoded, &t.FreezeMs, &t.ConcealedMs, &t.SilentConcealedMs} {
				wild(n)
			}
		}
	}
}

func FuzzAnyRoomGetsOneWellFormedVerdict(f *testing.F) {
	for seed := range uint64(25) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		dice := rand.New(rand.NewPCG(seed, 0))
		script := randomScript(dice)
		accounts := parseScene(t, script).play()
		if dice.IntN(2) == 0 {
			garble(&accounts[dice.IntN(2)], dice)
		}
		must(rules.Inquiry{Room: newRoom(t, accounts, nil), Span: wholeSpan}.SharedEpisodes())(t)
		for _, person := range []string{"p0", "p1"} {
			v := judgeEveryWay(t, accounts, person, wholeSpan)
			if others := (&otherRooms{hit: map[string]int{"a": dice.IntN(11), "b": dice.IntN(11)}}); dice.IntN(2) == 0 {
				if v = must(rules.Judge(newRoom(t, accounts, nil), person, wholeSpan, rules.Options{Others: others}))(t); len(others.batches) > 1 {
					t.Errorf("%s\nother rooms were asked %d times", script, len(others.batches))
				}
			}
			blames := v.Side != verdict.None && v.Side != verdict.Inconclusive
			switch {
			case blames != (v.Culprit != "" && v.Cause != ""), blames && v.Start >= v.End, v.Side == verdict.Viewer && v.Culprit != person,
				v.Affected > v.Compared, v.Compared > v.WitnessCount, v.Side == verdict.Inconclusive && v.Missing == "",
				strings.ContainsAny(v.Sentence+v.Advice+v.Reply+v.ProvisionalReply, "{}"):
				t.Errorf("%s\n%s gets %+v", script, person, v)
			}
		}
	})
}

func TestDigestCoversWitnessesBeyondThoseListed(t *testing.T) {
	const room = "host relay=a sends=mic leaves=12\nv100..249 relay=b leaves=12\n6..8 relay b\n"
	digests := map[string]bool{}
	for _, change := range []string{"", "v248 lies=fine", "v249 lies=fine", "v249 as=other", "v250 relay=b leaves=12"} {
		v := judgeEveryWay(t, parseScene(t, room+change).play(), "v100", wholeSpan)
		if digests[v.Digest] || len(v.Witnesses) != 100 || v.Culprit != "b" {
			t.Errorf("with %q, %d witnesses blame %q, with a digest that was seen before: %t", change, len(v.Witnesses), v.Culprit, digests[v.Digest])
		}
		digests[v.Digest] = true
	}
}

func TestLaterSessionsChangeNothing(t *testing.T) {
	const room = "host relay=a sends=mic,cam\nv1..3 relay=a\n20..30 uplink host\n"
	later := room + "v4 relay=a joins=76\nphone as=v1 relay=a joins=76\nlaptop as=host relay=a sends=mic joins=76"
	for _, person := range []string{"v1", "host"} {
		before := judgeEveryWay(t, parseScene(t, room).play(), person, wholeSpan)
		if after := judgeEveryWay(t, parseScene(t, later).play(), person, wholeSpan); after.Digest != before.Digest {
			t.Errorf("%s: %q became %q", person, before.Sentence, after.Sentence)
		}
	}
}

// failingRoom fails its nth round.
type failingRoom struct {
	*testRoom
	nth int
}

var errOutOfReach = errors.New("out of reach")

func (r failingRoom) Round(q rules.Question) (rules.Answer, error) {
	if r.rounds == r.nth {
		return rules.Answer{}, errOutOfReach
	}
	return r.testRoom.Round(q)
}

func TestNoVerdictFromPartOfTheRoom(t *testing.T) {
	accounts := parseScene(t, "host sam relay=a sends=mic,cam\nv1..4 relay=b\n10..40 downlink sam loss=45\n15..33 uplink host").play()
	whole := newRoom(t, accounts, nil)
	must(rules.Judge(whole, "sam", wholeSpan, rules.Options{}))(t)
	for nth := range whole.rounds {
		if v, err := rules.Judge(failingRoom{newRoom(t, accounts, nil), nth}, "sam", wholeSpan, rules.Options{}); !errors.Is(err, errOutOfReach) {
			t.Errorf("with round %d failing: %v, %v", nth, v, err)
		}
	}
}

func BenchmarkJudge(b *testing.B) {
	flapping := ""
	for second := 5; second < 80; second += 6 {
		flapping += fmt.Sprintf("%d..%d downlink v1\n", second, second+1)
	}
	for _, c := range []struct{ name, script string }{
		{"panel", "s1..3 relay=a sends=mic,cam\nv1..20 relay=b\n20..30 uplink s1"},
		{"gallery", "s1..25 relay=a sends=mic,cam\nv1 relay=b sends=mic,cam\n20..30 downlink v1"},
		{"128-senders-flapping", "s1..128 relay=a sends=mic,cam watches=v1\nv1 relay=a sends=mic,cam\n" + flapping},
	} {
		b.Run(c.name, func(b *testing.B) {
			room := newRoom(b, parseScene(b, c.script).play(), nil)
			for b.Loop() {
				must(rules.Judge(room, "v1", wholeSpan, rules.Options{}))(b)
			}
		})
	}
}
