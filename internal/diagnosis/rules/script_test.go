package rules_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
)

// TestScripts runs the situations in testdata; testdata/README.md describes their language.
// Each verdict must also come out the same from scattered lanes and sets, and from only the reports that it may read.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		t.Parallel()
		var cast, accounts = "", []account.Account(nil)
		var others func() relayvote.Others
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			t.Helper()
			if d.Cmd == "room" {
				cast, others = d.Input, alone
				if d.HasArg("neighbour") {
					others = func() relayvote.Others { return &otherRooms{rooms: 1} }
				}
				return ""
			}
			accounts = parseScene(t, cast+"\n"+d.Input).play()
			span := clock.Span{From: at(5), To: at(55)}
			var people []string
			for _, arg := range d.CmdArgs {
				if arg.Key == "span" {
					span = parseSpan(t, arg.Vals[0])
				} else {
					people = append(people, arg.Key)
				}
			}
			var out strings.Builder
			if d.Cmd == "shared" {
				for _, s := range must(rules.Inquiry{Room: newRoom(t, accounts, nil), Span: span, Others: others()}.SharedEpisodes())(t) {
					fmt.Fprintf(&out, "%s, %s\n  %s\n", blame(s.Blame), during(s.Start, s.End), s.Sentence)
				}
			}
			for _, person := range people {
				describe(&out, person, judgeEveryWayAmong(t, others, accounts, person, span), d.Cmd == "explain")
			}
			return out.String()
		})
	})
}

func alone() relayvote.Others { return nil }

func judgeEveryWay(tb testing.TB, accounts []account.Account, person string, span clock.Span) *verdict.Verdict {
	tb.Helper()
	return judgeEveryWayAmong(tb, alone, accounts, person, span)
}

func judgeEveryWayAmong(tb testing.TB, others func() relayvote.Others, accounts []account.Account, person string, span clock.Span) *verdict.Verdict {
	tb.Helper()
	judge := func(accounts []account.Account, dice *rand.Rand, opt rules.Options) *verdict.Verdict {
		room := newRoom(tb, accounts, dice)
		room.limits, opt.Others = rules.Reads(span), others()
		return must(rules.Judge(room, person, span, opt))(tb)
	}
	v := judge(accounts, nil, rules.Options{})

	readable := slices.Clone(accounts)
	for i := range readable {
		readable[i].Reports = slices.DeleteFunc(slices.Clone(readable[i].Reports), func(p account.Placed) bool {
			return !rules.Reads(span).Contains(p.At.End)
		})
	}
	dice := rand.New(rand.NewPCG(uint64(len(accounts)), uint64(v.Start)))
	if diff := cmp.Diff(v, judge(readable, dice, rules.Options{})); diff != "" {
		tb.Errorf("%s's verdict depends on how the reports are stored, or on ones that it may not read:\n%s", person, diff)
	}
	all := judge(accounts, dice, rules.Options{AllWitnesses: true})
	if all.Digest != v.Digest || len(all.Witnesses) != v.WitnessCount || !slices.Equal(all.Witnesses[:len(v.Witnesses)], v.Witnesses) {
		tb.Errorf("%s's verdict has %d witnesses and digest %s, but %d and %s with all listed", person, v.WitnessCount, v.Digest, len(all.Witnesses), all.Digest)
	}
	return v
}

func blame(b verdict.Blame) string {
	if b.Side == verdict.Relay {
		b.Cause = ""
	}
	return strings.Join(strings.Fields(fmt.Sprint(b.Side, " ", b.Cause, " ", b.Culprit)), " ")
}

func during(start, end int64) string {
	return fmt.Sprintf("%.1f..%.1f", float64(start-epoch)/1000, float64(end-epoch)/1000)
}

func describe(out *strings.Builder, person string, v *verdict.Verdict, fully bool) {
	fmt.Fprintf(out, "%s: %s", person, blame(v.Blame))
	if v.Start != 0 {
		fmt.Fprintf(out, ", %s", during(v.Start, v.End))
	}
	fmt.Fprintf(out, " [%s]\n", v.Rule)
	if fully || v.Side == verdict.Inconclusive {
		fmt.Fprintf(out, "  %s\n", v.Sentence)
	}
	for _, e := range v.OtherEpisodes {
		fmt.Fprintf(out, "  also %s", during(e.Start, e.End))
		if e.Blame != nil {
			fmt.Fprintf(out, ": %s", blame(*e.Blame))
		}
		out.WriteString("\n")
	}
	if !fully {
		return
	}
	for _, r := range v.RuledOut {
		fmt.Fprintf(out, "  not the %s: %s\n", r.Side, r.Reason)
	}
	fmt.Fprintf(out, "  advice: %s\n  reply: %s\n  witnesses: %d\n  figures:", v.Advice, v.Reply, v.WitnessCount)
	for _, f := range v.Figures {
		fmt.Fprintf(out, " %s=%d", f.Name, f.Value)
	}
	if p := v.Picture; p != nil {
		fmt.Fprintf(out, "\n  picture: %v %v %v", p.Sender, p.Relays, p.Viewer)
	}
	out.WriteString("\n")
}

const epoch = 1_800_000_000_000

func at(seconds float64) int64 { return epoch + int64(seconds*1000) }

func parseNumber(tb testing.TB, text string) float64 {
	n, err := strconv.ParseFloat(text, 64)
	if err != nil {
		tb.Fatal(err)
	}
	return n
}

func parseSpan(tb testing.TB, text string) clock.Span {
	tb.Helper()
	from, to, _ := strings.Cut(text, "..")
	return clock.Span{From: at(parseNumber(tb, from)), To: at(parseNumber(tb, to))}
}

// parseScene reads people and events. A later line about the same person adds to their options.
func parseScene(tb testing.TB, text string) *scene {
	tb.Helper()
	s := &scene{tb: tb}
	for line := range strings.Lines(text) {
		var words []string
		opts := options{}
		for _, word := range strings.Fields(line) {
			if key, value, ok := strings.Cut(word, "="); ok {
				opts[key] = value
			} else {
				words = append(words, word)
			}
		}
		switch {
		case len(words) == 0:
		case len(words) > 1 && line[0] >= '0' && line[0] <= '9':
			e := event{span: parseSpan(tb, words[0]), what: words[1], options: opts}
			if !slices.Contains(eventNames, e.what) && e.what != hearsayEvent {
				tb.Fatalf("no such event: %s", line)
			}
			for _, word := range words[2:] {
				e.who = append(e.who, expand(tb, word)...)
			}
			s.events = append(s.events, e)
		default:
			for _, word := range words {
				for _, name := range expand(tb, word) {
					s.person(name).set(opts)
				}
			}
		}
	}
	return s
}

// expand turns v1..3 into v1, v2 and v3.
func expand(tb testing.TB, word string) (names []string) {
	tb.Helper()
	first, last, ok := strings.Cut(word, "..")
	if !ok {
		return []string{word}
	}
	stem := strings.TrimRight(first, "0123456789")
	for i := int(parseNumber(tb, first[len(stem):])); i <= int(parseNumber(tb, last)); i++ {
		names = append(names, stem+strconv.Itoa(i))
	}
	return names
}
