package observation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
)

const stillComing = " Data on that time is still coming in, so we will look again in a few minutes."

// answer words the verdict, so that it answers each complaint, and the first one first.
func (o *observer) answer() {
	v := o.verdict
	countEpisodes(v)
	if o.tooEarly() {
		o.withholdAllClear()
	}
	if f := o.first(func(f found) bool { return f.Kind == verdict.NeverConnected && f.judged }); f != nil {
		o.retellAsFailedJoin(f)
	}
	a := o.answers()
	switch {
	case a.findingFirst:
	case len(a.explaining) > 0:
		o.leadWith(a.explaining[0], len(a.spots) == 0)
		a.explaining = a.explaining[1:]
	case len(a.spots) > 0:
		o.admit(a.spots[0])
		a.spots = a.spots[1:]
	case len(o.found) == 0 || len(a.asides) > 0:
	case v.Side == verdict.None, v.Side == verdict.Inconclusive && o.found[0].isAll():
		// With no episode to tell of, whatever else happened is likely to be what they mean.
		o.leadWith(&o.found[0], true)
	}
	if f := o.first(func(f found) bool { return f.Kind == verdict.Meanwhile }); f != nil {
		v.Sentence = withoutStop(v.Sentence) + "; meanwhile, " + strings.ToLower(f.clause[:1]) + f.clause[1:] + "."
	}
	for _, f := range a.explaining {
		o.tellToo(f)
	}
	for _, f := range a.asides {
		o.add(f.Sentence, "", "Also, "+f.told+".")
	}
	for _, spot := range a.spots {
		o.unmeasuredToo(spot.what)
		o.add("The reports do not measure "+spot.what+".", spot.advice, spot.reply())
	}
	o.sayWhatWasChecked()
}

// sayWhatWasChecked has the verdict claim no more than was looked at, as its ticket's time or complaint may have been misread.
func (o *observer) sayWhatWasChecked() {
	v := o.verdict
	switch {
	case !o.complainsOf(verdict.OfOther) || o.reportedMs() == 0:
	case o.allClear():
		o.unmeasuredToo(unrecognised)
		o.add(checkedSentence, checkedAdvice, checkedReply)
	case v.Start != 0:
		o.add(checkedSentence, besideEpisode, checkedReply)
	}
	if v.Side == verdict.None {
		o.add("", "", "We looked at "+o.SpanInWords+".")
	}
	if o.allClear() && v.Unmeasured == "" && len(o.found) == 0 {
		o.add("", "", onlyLosses)
	}
}

// tellToo answers a further complaint with an observation.
func (o *observer) tellToo(f *found) {
	switch {
	case f.judged:
	case f.advice == "":
		o.add(f.Sentence, "", "")
	default:
		o.add(f.Sentence, f.advice, "Also, "+sentences(f.told+".", f.next))
	}
}

// add puts more words after those of the verdict.
func (o *observer) add(sentence, advice, reply string) {
	v := o.verdict
	v.Sentence, v.Advice, v.Reply = sentences(v.Sentence, sentence), sentences(v.Advice, advice), sentences(v.Reply, reply)
	if v.ProvisionalReply != "" {
		v.ProvisionalReply = sentences(v.ProvisionalReply, reply)
	}
}

// sentences joins two, either of which may be empty.
func sentences(first, second string) string { return strings.TrimSpace(first + " " + second) }

func (o *observer) unmeasuredToo(what string) {
	if o.verdict.Unmeasured != "" {
		what = o.verdict.Unmeasured + "; " + what
	}
	o.verdict.Unmeasured = what
}

// tooEarly reports whether no episode was found only for want of an earlier session's reports, as all others began after the span did.
func (o *observer) tooEarly() bool {
	coversStart := func(a account.Account) bool { return len(a.Reports) > 0 && a.Session.JoinedAt <= o.Span.From }
	return o.verdict.Side == verdict.None && o.EarlierSessionAwaited && !slices.ContainsFunc(o.self.accounts, coversStart)
}

// allClear reports whether the verdict may say that the person had no freeze.
func (o *observer) allClear() bool { return o.verdict.Side == verdict.None && !o.tooEarly() }

// withholdAllClear says what is awaited, in the place of "no episode".
func (o *observer) withholdAllClear() {
	v := o.verdict
	v.TooEarly = true
	v.Sentence = "Too early to tell: " + o.self.name + " has joined again since, and the reports of their earlier session have yet to come."
	v.Advice = "Give no all-clear. Ask again once the reports of their earlier session have come."
	v.Reply, v.ProvisionalReply = "We cannot tell yet what happened."+stillComing, ""
}

// retellAsFailedJoin rewords a finding on somebody who never connected. The rules tell of a stream that was interrupted, and there was none.
func (o *observer) retellAsFailedJoin(f *found) {
	v := o.verdict
	v.Sentence = f.clause + ". " + v.Sentence
	if v.Side == verdict.Viewer && v.Cohort == nil {
		v.Advice, v.Reply, v.ProvisionalReply = f.advice, sentences(capital(f.told)+".", f.next), "So far it looks as if "+f.told+"."+stillComing
		return
	}
	v.Reply = sentences(capital(f.told)+".", v.Reply)
	if v.ProvisionalReply != "" {
		v.ProvisionalReply = sentences(capital(f.told)+".", v.ProvisionalReply)
	}
}

// leadWith puts an observation in the place of an all-clear, and before any other finding. Settles says that it leaves no complaint open.
func (o *observer) leadWith(f *found, settles bool) {
	v := o.verdict
	if f.judged {
		return
	}
	advice, next := f.advice, f.next
	if f.elsewhere && settles && !o.mayBeAtFault() {
		advice, next = "Nothing to fix at this viewer. "+advice, "You do not need to change anything."
	}
	final, provisional := sentences(capital(f.told)+".", next), "So far it looks as if "+f.told+"."+stillComing
	switch {
	case f.Kind == verdict.NoReports && v.Start == 0:
		v.Sentence = "Inconclusive: " + f.clause + "."
	case f.Kind == verdict.NeverConnected && v.Side == verdict.Inconclusive:
		v.Sentence = f.clause + ". " + v.Sentence
	case o.allClear():
		v.Sentence = "No freeze, but " + f.clause + "."
	default:
		v.Sentence = f.clause + ". Apart from that: " + v.Sentence
	}
	switch {
	case f.advice == "":
	case v.Start == 0 || v.Side == verdict.Inconclusive && f.isAll():
		v.Advice, v.Reply, v.ProvisionalReply = advice, final, provisional
	default:
		o.counselFirst(advice, final)
	}
}

// admit says that the complaint cannot be measured, in the place of an all-clear and before any other finding.
func (o *observer) admit(spot blindSpot) {
	v := o.verdict
	v.Unmeasured = spot.what
	advice, reply := "Give no all-clear. "+spot.advice, spot.reply()
	if !o.allClear() {
		v.Sentence = "The reports do not measure " + spot.what + ". Apart from that: " + v.Sentence
		o.counselFirst(advice, reply)
		return
	}
	v.Sentence = fmt.Sprintf("The reports do not measure %s, so they show only that %s had no freeze.", spot.what, o.self.name)
	v.Advice, v.Reply, v.ProvisionalReply = advice, reply, reply+stillComing
}

// counselFirst puts some advice and a reply before those on the finding.
func (o *observer) counselFirst(advice, reply string) {
	v := o.verdict
	v.Advice, v.Reply = advice+" Apart from that: "+v.Advice, reply+" Apart from that: "+v.Reply
	if v.ProvisionalReply != "" {
		v.ProvisionalReply = reply + " Apart from that: " + v.ProvisionalReply
	}
}

// countEpisodes has a verdict on the worst of several say how many they were, and how long in all. Those that overlap are one.
func countEpisodes(v *verdict.Verdict) {
	if len(v.OtherEpisodes) == 0 || v.Start == 0 {
		return
	}
	spans := episodesOf(v)
	slices.SortFunc(spans, func(a, b clock.Span) int { return cmp.Compare(a.From, b.From) })
	var count int
	var totalMs, reached int64
	for _, s := range spans {
		if s.From >= reached {
			count++
		}
		totalMs, reached = totalMs+max(0, s.To-max(s.From, reached)), max(reached, s.To)
	}
	if count == 1 {
		return
	}
	atLeast := ""
	if len(v.OtherEpisodes) >= rules.ListedEpisodes {
		atLeast = "at least "
	}
	v.Sentence = fmt.Sprintf("%s; it was the worst of %s%d episodes, of %s in all.", withoutStop(v.Sentence), atLeast, count, seconds(totalMs))
	v.Reply += fmt.Sprintf(" That was the worst of %s%d interruptions, which lasted %s in all.", atLeast, count, seconds(totalMs))
}

// episodesOf returns the times of the episode that was judged, which is empty if there is none, and of the others.
func episodesOf(v *verdict.Verdict) []clock.Span {
	spans := []clock.Span{{From: v.Start, To: v.End}}
	for _, e := range v.OtherEpisodes {
		spans = append(spans, clock.Span{From: e.Start, To: e.End})
	}
	return spans
}

func withoutStop(sentence string) string { return strings.TrimSuffix(sentence, ".") }

func capital(clause string) string {
	if clause == "" {
		return ""
	}
	return strings.ToUpper(clause[:1]) + clause[1:]
}
