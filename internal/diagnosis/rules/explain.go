package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// explain fills in the finding, and all that is said about it.
func (q *evaluation) explain(v *verdict.Verdict, f *finding) {
	v.Blame, v.Suspects, v.Start, v.End, v.Branch = f.Blame, f.suspects, f.span.From, f.span.To, f.branch
	r, c := f.rule, q.counselFor(f)
	v.Figures, v.SecondOutage = f.figures(), f.facts.Midway && blackout(f.facts)
	if f.relayUnproven() {
		c.open = "one of our servers"
	}
	// Stragglers are the likeliest to have had trouble of their own. But a crash looks the same, so the finding stands.
	if missing := q.Unread(); len(missing) > 0 && r != ruleWorseUnreported {
		ms, why := missing.Overlap(q.Span), "the rest is still to come"
		if !q.stillToCome(missing[0]) {
			why = "{viewer}'s reports on the rest are missing"
		}
		c.advice += " {viewer}'s reports for " + seconds(ms) + " of the span are not in, and could hold a worse episode."
		part := seconds(q.Span.Length() - ms)
		if missing[0].To == q.Span.To {
			part = "the first " + seconds(missing[0].From-q.Span.From)
		}
		r.sentence = strings.TrimSuffix(r.sentence, ".") + "; this rests on " + part + " of the span's " + seconds(q.Span.Length()) + ", as " + why + "."
		c.partial = true
		v.Figures = append(v.Figures, missingFigure(ms))
	}
	say(v, r, c, q.wordsFor(f, v.Affected, v.Compared))
	v.RuledOut = f.ruledOut()
	v.Picture = q.picture(f)
}

func say(v *verdict.Verdict, r rule, c counsel, words blanks) {
	v.Rule, v.Missing = r.name, r.missing
	v.Sentence = words.fill(r.sentence)
	v.Advice = words.fill(strings.ReplaceAll(c.advice, "{needed}", r.missing))
	v.Reply, v.ProvisionalReply = words.fill(c.reply(false)), words.fill(c.reply(true))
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

// senderName is what a sender goes by, other than the one whose stream is judged.
func (q *evaluation) senderName(participant string, at clock.Span) string {
	if s := q.Senders[participant]; s != nil {
		return cmp.Or(s.SessionAt(at).Session.Name, participant)
	}
	return participant
}

// viewers words a count, with thousands set apart. If nobody could be compared, there is none to give.
func viewers(part, whole int) string {
	switch {
	case whole == 0:
		return "the audience"
	case whole == 1 && part == 1:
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

// wordsFor gives what goes in a rule's braces.
func (q *evaluation) wordsFor(f *finding, affected, compared int) blanks {
	t := f.facts
	sender, title, presenter := t.From, t.From, "the person you were watching"
	switch s := t.sender.Session; {
	case s != nil && s.Role == report.Host:
		sender, title, presenter = "the host", "Host", "the host"
	case s != nil && s.Name != "":
		sender, title = s.Name, s.Name
	}
	whose := sender + "'s"
	if n := len(f.sendersLost()); n > 1 {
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
	spared := strings.Replace(viewers(compared-affected, compared-1), " viewers", " other viewers", 1)
	switch peers := t.peers(); {
	case 2*(compared-affected) < compared-1 && peers.spared > 0 && t.Link.Relay != "":
		// Most of the others had another fault then, so the count is of those who speak for this relay.
		spared = number(peers.spared) + " of " + number(peers.hit+peers.spared) + " others on " + t.Link.Relay
	case compared <= 2:
		spared = "the other viewer"
	}
	var suspects []string
	for _, s := range f.suspects {
		switch {
		case s.Side == verdict.Sender && s.Culprit != t.From:
			suspects = append(suspects, q.senderName(s.Culprit, f.span)+"'s side")
		case s.Side == verdict.Sender:
			suspects = append(suspects, sender+"'s side")
		case s.Side == verdict.Viewer && t.Viewer == nil:
			suspects = append(suspects, "their viewer's downlink")
		case s.Side == verdict.Viewer && s.Cause == verdict.Device:
			suspects = append(suspects, q.name()+"'s app")
		case s.Side == verdict.Viewer:
			suspects = append(suspects, q.name()+"'s downlink")
		case s.Culprit == "":
			suspects = append(suspects, "a relay")
		default:
			suspects = append(suspects, "relay "+s.Culprit)
		}
	}
	// A sender's device and uplink are both their side.
	for i := len(suspects) - 1; i > 0; i-- {
		if slices.Contains(suspects[:i], suspects[i]) {
			suspects = slices.Delete(suspects, i, i+1)
		}
	}
	var rooms relayvote.Finding
	if cited := f.otherRooms(); cited != nil {
		rooms = *cited
	}
	otherRooms := func(n int) string { return number(n) + " of " + number(rooms.Rooms) + " other rooms" }
	roomsHit := otherRooms(rooms.RoomsHit)
	if some := max(rooms.Alike, rooms.InStep); f.rule == ruleRelayRooms && rooms.Standing != relayvote.Failed && some > rooms.RoomsHit {
		// The relay is convicted by people who were too few to turn their rooms' votes.
		roomsHit = "people in " + otherRooms(some)
	}
	source := "camera"
	if t.sender.SourceFailed[report.Audio] {
		source = "microphone"
	} else if !t.sender.SourceFailed[report.Video] {
		source = "screen capture"
	}
	return blanks{
		"{rooms hit}", roomsHit, "{rooms spared}", otherRooms(rooms.Rooms - rooms.RoomsHit), "{source}", source,
		"{Sender}", title, "{sender}", sender, "{presenter}", presenter, "{whose}", whose, "{media}", f.media(),
		"{Viewer}", q.name(), "{viewer}", q.name(), "{cause}", string(f.Cause), "{suspects}", strings.Join(suspects, " or "),
		"{relay}", f.Culprit, "{here}", t.Link.Relay, "{home}", cmp.Or(t.sender.Relay, "unknown"),
		"{audience}", viewers(affected, compared), "{together}", together, "{spared}", spared,
		"{on relay}", viewers(here.Affected, here.Compared) + " on " + t.Link.Relay, "{elsewhere}", elsewhere,
		"{usual rtt}", number(int(t.Link.UsualRTT)), "{rtt}", number(int(t.Link.RTT)),
	}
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
	for _, s := range f.lostAlike() {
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
