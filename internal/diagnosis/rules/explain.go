package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// explain fills in the finding, and all that is said about it.
func (q *evaluation) explain(v *verdict.Verdict, f *finding) {
	v.Blame, v.Suspects, v.Start, v.End = f.Blame, f.suspects, f.span.From, f.span.To
	say(v, f.rule, q.counselFor(f), q.wordsFor(f, v.Affected, v.Compared))
	v.Figures = f.figures()
	// Stragglers are the likeliest to have had trouble of their own. But a crash looks the same, so the finding stands.
	if ms := episode.MissingFrom(q.Accounts, q.Span, q.Reads).Overlap(q.Span); ms > 0 {
		v.Advice += " " + q.name() + "'s reports for " + seconds(ms) + " of the span are missing, and could hold a worse episode."
		v.Figures = append(v.Figures, missingFigure(ms))
	}
	v.RuledOut = f.ruledOut()
	v.Picture = q.picture(f)
}

func say(v *verdict.Verdict, r rule, c counsel, words *strings.Replacer) {
	v.Rule, v.Missing = r.name, r.missing
	v.Sentence = words.Replace(r.sentence)
	v.Advice = words.Replace(strings.ReplaceAll(c.advice, "{needed}", r.missing))
	v.Reply = words.Replace(c.reply)
}

// explainNothing gives the verdict on a person with no episode to be seen.
func (q *evaluation) explainNothing(v *verdict.Verdict, listed int) (verdict.WitnessSum, error) {
	called := roll{verdict: v}
	var reportedMs int64
	for i := range q.Accounts {
		a, before := &q.Accounts[i], reportedMs
		for j := range a.Reports {
			reportedMs += a.Reports[j].Interval().Intersect(q.Span).Length()
		}
		if reportedMs > before {
			called.add(&a.Session, false)
		}
	}
	v.Compared = v.WitnessCount
	missing, err := q.FindGaps(reportedMs)
	if err != nil {
		return verdict.WitnessSum{}, err
	}
	missingMs := missing.Own.Overlap(q.Span)
	r, c := ruleNothing, counselNone
	switch {
	case missingMs > 0 && missing.Own[0].To == q.Span.To && reportedMs > 0:
		r, c = ruleStopped, counselInconclusive
	case missingMs > 0:
		r, c = ruleUnreported, counselInconclusive
	case q.Unwitnessed:
		r, c = ruleUnwitnessed, counselInconclusive
	case q.Illegible:
		r, c = ruleIllegible, counselInconclusive
	case q.inBackground():
		r = ruleBackground
	case reportedMs == 0:
		r = ruleAbsent
	case q.ExcusedMs >= episode.NoticeMs:
		r, c = ruleOff, counselOff
	case len(missing.Beyond) > 0:
		r = ruleNothingSoFar
	}
	if v.Side = verdict.None; r.missing != "" {
		v.Side = verdict.Inconclusive
	}
	say(v, r, c, strings.NewReplacer("{viewer}", q.name(), "{missing}", seconds(missingMs), "{reported}", seconds(reportedMs)))
	v.Figures = []verdict.Figure{
		{Name: "reported_ms", Label: "Time that this person reported on", Value: reportedMs, Unit: "ms"},
		missingFigure(missingMs),
	}
	return called.close(listed), nil
}

// inBackground reports whether a session of the person's was last seen hidden, well before the span's end, and has not ended.
func (q *evaluation) inBackground() bool {
	return slices.ContainsFunc(q.Accounts, func(a account.Account) bool {
		n := len(a.Reports)
		return n > 0 && a.Reports[n-1].Hidden.On() && !a.Reports[n-1].Last.On() && a.Reports[n-1].At.End < q.Span.To-episode.TailMs
	})
}

func missingFigure(ms int64) verdict.Figure {
	return verdict.Figure{Name: "missing_ms", Label: "Time for which their reports are missing", Value: ms, Unit: "ms"}
}

func seconds(ms int64) string { return strconv.FormatInt(max(1, (ms+500)/1000), 10) + " s" }

// name is what the person whose ticket it is goes by, in their latest session that has a name.
func (q *evaluation) name() string {
	latest := report.Session{Name: q.Person, JoinedAt: clock.Always.From}
	for i := range q.Accounts {
		if s := q.Accounts[i].Session; s.Name != "" && s.JoinedAt > latest.JoinedAt {
			latest = s
		}
	}
	return latest.Name
}

func (q *evaluation) counselFor(f *finding) counsel {
	own := f.Culprit == q.Person
	switch {
	case f.Side == verdict.Inconclusive:
		return counselInconclusive
	case f.Side == verdict.Relay:
		return counselRelay
	case f.Side == verdict.Viewer && f.Cause == verdict.Device:
		return counselDecoder
	case f.Side == verdict.Viewer:
		return counselDownlink
	case f.Cause == verdict.Device && own:
		return counselOwnEncoder
	case f.Cause == verdict.Device:
		return counselSenderDevice
	case own:
		return counselOwnUplink
	}
	return counselSenderUplink
}

// viewers words a count, with thousands set apart.
func viewers(part, whole int) string {
	if whole == 1 && part == 1 {
		return "the only viewer"
	}
	return number(part) + " of " + number(whole) + " viewers"
}

func number(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", number(n/1000), n%1000)
}

// wordsFor fills in a rule's braces. It makes one pass, so braces in a name stay as they are.
func (q *evaluation) wordsFor(f *finding, affected, compared int) *strings.Replacer {
	t := f.facts
	sender, title, presenter := t.From, t.From, "the person you were watching"
	switch s := t.sender.Session; {
	case s != nil && s.Role == report.Host:
		sender, title, presenter = "the host", "Host", "the host"
	case s != nil && s.Name != "":
		sender, title = s.Name, s.Name
	}
	whose := sender + "'s"
	if n := len(f.senders()); n > 1 {
		whose = strconv.Itoa(n) + " senders'"
	}
	together := " together"
	if affected < 2 {
		together = ""
	}
	here := f.turnoutOn(t.Link.Relay)
	elsewhere := ""
	if others := compared - here.Compared; others > 0 {
		elsewhere = fmt.Sprintf(", against %s of %s on other relays", number(affected-here.Affected), number(others))
	}
	spared := viewers(compared-affected, compared-1)
	if compared <= 2 {
		spared = "the other viewer"
	}
	var suspects []string
	for _, s := range f.suspects {
		switch {
		case s.Side == verdict.Sender:
			suspects = append(suspects, sender+"'s side")
		case s.Side == verdict.Viewer && t.Viewer == nil:
			suspects = append(suspects, "their viewer's downlink")
		case s.Side == verdict.Viewer:
			suspects = append(suspects, q.name()+"'s downlink")
		case s.Culprit == "":
			suspects = append(suspects, "a relay")
		default:
			suspects = append(suspects, "relay "+s.Culprit)
		}
	}
	return strings.NewReplacer(
		"{Sender}", title, "{sender}", sender, "{presenter}", presenter, "{whose}", whose, "{media}", f.media(),
		"{Viewer}", q.name(), "{viewer}", q.name(), "{cause}", string(f.Cause), "{suspects}", strings.Join(suspects, " or "),
		"{relay}", f.Culprit, "{here}", t.Link.Relay, "{home}", cmp.Or(t.sender.Relay, "unknown"),
		"{audience}", viewers(affected, compared), "{together}", together, "{spared}", strings.Replace(spared, " viewers", " other viewers", 1),
		"{on relay}", viewers(here.Affected, here.Compared)+" on "+t.Link.Relay, "{elsewhere}", elsewhere,
		"{usual rtt}", number(int(t.Link.UsualRTT)), "{rtt}", number(int(t.Link.Rtt)),
	)
}

func (f *finding) turnoutOn(relay string) window.Turnout {
	if i := slices.IndexFunc(f.turnouts, func(t window.Turnout) bool { return t.Relay == relay }); i >= 0 {
		return f.turnouts[i]
	}
	return f.facts.turnout(relay)
}

// media names the kinds of track that were lost noticeably.
func (f *finding) media() string {
	var lost [report.Screen + 1]int64
	for _, s := range f.episodes {
		for _, l := range s.Losses {
			lost[l.Kind] += l.LostMs
		}
	}
	var kinds []string
	for kind, ms := range lost {
		if episode.Noticeable(report.Kind(kind), ms) {
			kinds = append(kinds, report.Kind(kind).String())
		}
	}
	if len(kinds) == 0 {
		return "stream"
	}
	return strings.Replace(strings.Join(kinds, " and "), " and ", ", ", max(0, len(kinds)-2))
}
