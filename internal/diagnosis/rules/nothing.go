package rules

import (
	"cmp"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// explainNothing gives the verdict on a person with no episode to be seen.
func (q *evaluation) explainNothing(v *verdict.Verdict, listed int) (verdict.WitnessSum, error) {
	unserved, err := q.FindUnserved()
	if err != nil {
		return verdict.WitnessSum{}, err
	}
	deadCamera, err := q.FindDeadCamera()
	if err != nil {
		return verdict.WitnessSum{}, err
	}
	called := roll{verdict: v}
	var reportedMs int64
	for i := range q.Accounts {
		a, before := &q.Accounts[i], reportedMs
		for j := range a.Reports {
			reportedMs += a.Reports[j].Interval().Intersect(q.Span).Length()
		}
		if reportedMs > before {
			called.add(&a.Session, unserved != nil && unserved.Session == &a.Session)
		}
	}
	v.Compared = v.WitnessCount
	missing := episode.MissingFrom(q.Accounts, q.Span, q.Reads)
	missingMs := missing.Overlap(q.Span)
	r, c := ruleNothing, counselNone
	v.Side = verdict.None
	var words []string
	switch thrownOut := q.ThrownOut(); {
	case unserved != nil:
		if r, c, err = q.judgeUnserved(v, unserved); err != nil {
			return verdict.WitnessSum{}, err
		}
		words = []string{"{unserved}", seconds(unserved.Span.Length()), "{here}", unserved.Relay, "{relay}", unserved.Relay}
		if from := cmp.Or(unserved.Awaited, unserved.Unforwarded); from != nil {
			name := cmp.Or(from.Session.Name, from.Session.Participant)
			words = append(words, "{Sender}", name, "{sender}", name, "{presenter}", "the presenter")
		}
	case q.Garbled:
		r, c = ruleGarbled, counselInconclusive
	case missingMs > 0 && missing[0].To == q.Span.To && reportedMs > 0:
		if r, c = ruleStopped, counselInconclusive; q.stillToCome(missing[0]) {
			r.sentence = "Inconclusive: {viewer}'s reports show no episode for {reported}, and the rest of this span is still to come."
		}
	case missingMs > 0 && q.now != 0 && q.now <= q.Span.From:
		r, c = ruleUnreported, counselInconclusive
		r.sentence = "Inconclusive: that time has not come yet."
	case missingMs > 0:
		if r, c = ruleUnreported, counselInconclusive; q.Unheard() {
			r.sentence = "Inconclusive: nothing was heard from {viewer} around that time, so they were not in the room or their reports are missing."
		}
	case thrownOut != nil:
		r, c = ruleThrownOut, counselInconclusive
		v.Suspects = []verdict.Blame{relayBlame(thrownOut.Relay), q.ownNetwork(thrownOut.Presents)}
	case deadCamera != nil:
		r, c = ruleDeadCamera, counselInconclusive
		words = []string{"{sender}", cmp.Or(deadCamera.Name, deadCamera.Participant)}
		v.Suspects = []verdict.Blame{{Side: verdict.Sender, Cause: verdict.Device, Culprit: deadCamera.Participant}}
	case q.Unwitnessed:
		r, c = ruleUnwitnessed, counselInconclusive
	case q.Uncounted():
		r, c = ruleIllegible, counselInconclusive
	case q.FrozeUnbooked():
		r, c = ruleFreezesUncounted, counselInconclusive
	case q.Undated, q.LostPacketsInBackground():
		r, c = ruleUndated, counselInconclusive
	case q.Misdated:
		r, c = ruleMisdated, counselInconclusive
	case q.Faint:
		r, c = ruleFaint, counselInconclusive
	case q.MissedSpeech:
		r, c = ruleMissedSpeech, counselInconclusive
	case q.MissedSlides:
		r, c = ruleMissedSlides, counselInconclusive
	case q.AudienceMissedSlides:
		r, c = ruleAudienceMissedSlides, counselInconclusive
	case q.Unconfirmed:
		r, c = ruleUnconfirmed, counselInconclusive
	case q.BesideSwitch:
		r, c = ruleBesideSwitch, counselInconclusive
	case q.MicrophoneFellSilent():
		r, c = ruleSilentMicrophone, counselInconclusive
	case q.AudienceGrazed:
		r, c = ruleAudienceGrazed, counselInconclusive
	case q.SentLossy():
		r, c = ruleSentLossy, counselInconclusive
	case q.SentFaltering():
		r, c = ruleSentFaltering, counselInconclusive
	case q.StoppedDeaf():
		r, c = ruleStoppedDeaf, counselInconclusive
	case q.SenderUnattached():
		r, c = ruleSenderUnattached, counselInconclusive
	case len(q.BeyondReads()) > 0:
		r, c = ruleUnread, counselInconclusive
	case q.AudienceGathers:
		r, c = ruleAudienceGathers, counselInconclusive
	case reportedMs == 0:
		r = ruleAbsent
	case q.ExcusedMs >= episode.NoticeMs:
		r, c = ruleOff, counselOff
	}
	if r.missing != "" {
		v.Side = verdict.Inconclusive
	}
	say(v, r, c, append(words, "{Viewer}", q.name(), "{viewer}", q.name(), "{missing}", seconds(missingMs), "{reported}", seconds(reportedMs)))
	v.Figures = []verdict.Figure{
		{Name: "reported_ms", Label: "Time that this person reported on", Value: reportedMs, Unit: "ms"},
		missingFigure(missingMs),
	}
	return called.close(listed), nil
}

// stillToCome reports whether a gap in the person's reports begins about now, in a span that is not over. It only chooses words.
func (q *evaluation) stillToCome(gap clock.Span) bool {
	return q.now != 0 && q.now <= q.Span.To && gap.From >= q.now-episode.LullMs
}

// ownNetwork is the blame on the line of the person who asks, which is an uplink if they send.
func (q *evaluation) ownNetwork(sends bool) verdict.Blame {
	if sends {
		return verdict.Blame{Side: verdict.Sender, Cause: verdict.Uplink, Culprit: q.Person}
	}
	return verdict.Blame{Side: verdict.Viewer, Cause: verdict.Downlink, Culprit: q.Person}
}

// judgeUnserved judges a person who got no stream at all.
func (q *evaluation) judgeUnserved(v *verdict.Verdict, u *episode.Unserved) (rule, counsel, error) {
	v.Start, v.End, v.Affected = u.Span.From, u.Span.To, 1
	network := q.ownNetwork(u.Presents)
	found, err := q.heedNewcomers(u, network)
	if err != nil || found.branch == "" {
		r, c := q.blameUnserved(v, u, network)
		return r, c, err
	}
	v.Blame, v.Suspects, v.Branch = found.Blame, found.suspects, found.branch
	if found.Side == verdict.Relay {
		v.RuledOut = []verdict.RuledOut{{Side: network.Side, Reason: othersRefusedToo}}
		return found.rule, counselRelay, nil
	}
	return found.rule, counselInconclusive, nil
}

// blameUnserved goes by the person's own room. Only a connection that failed while its relay served others convicts their network.
func (q *evaluation) blameUnserved(v *verdict.Verdict, u *episode.Unserved, network verdict.Blame) (rule, counsel) {
	switch {
	case u.Awaited != nil:
		return blameAwaited(v, u)
	case u.AnsweredInVain:
		v.Suspects = []verdict.Blame{relayBlame(u.Relay), network}
		return ruleOwnHandshake, counselInconclusive
	case u.MaybeUntried && u.RelayServed:
		v.Suspects = []verdict.Blame{network, {Side: network.Side, Cause: verdict.Device, Culprit: q.Person}}
		return ruleUntried, counselInconclusive
	case u.Disconnected && u.RelayServed && u.Presents:
		v.Blame = network
		v.RuledOut = []verdict.RuledOut{
			{Side: verdict.Relay, Reason: "The same relay kept serving the others."},
			{Side: verdict.Viewer, Reason: "Nothing left the sender."},
		}
		return ruleSenderNeverConnected, counselFirewall
	case u.Disconnected && u.RelayServed:
		v.Blame = network
		v.RuledOut = []verdict.RuledOut{
			{Side: verdict.Sender, Reason: "Other viewers got the streams."},
			{Side: verdict.Relay, Reason: "The same relay kept serving the others."},
		}
		return ruleNeverConnected, counselFirewall
	case u.Disconnected:
		v.Suspects = []verdict.Blame{relayBlame(u.Relay), network}
		return ruleDisconnected, counselInconclusive
	case u.Unattached:
		v.Suspects = []verdict.Blame{network, relayBlame(u.Relay)}
		return ruleUnattached, counselInconclusive
	}
	v.Suspects = []verdict.Blame{relayBlame(u.Relay), {Side: verdict.Viewer, Cause: verdict.Device, Culprit: q.Person}}
	if u.Unforwarded != nil {
		return ruleUnforwarded, counselInconclusive
	}
	return ruleUnserved, counselInconclusive
}

var (
	ruleDeadCamera = rule{
		name:     ruleUnserved.name,
		sentence: "Inconclusive: {sender}'s camera was on and made no picture, and nothing shows whether it had failed or nobody was asking for it.",
		missing:  ruleUnserved.missing,
	}
	ruleUnforwarded = rule{
		name:     ruleUnserved.name,
		sentence: "Inconclusive: for {unserved} {viewer}'s reports list no stream, while {sender}, whom they had been getting, went on sending.",
		missing:  ruleUnserved.missing,
	}
	ruleThrownOut = rule{
		name:     ruleUnattached.name,
		sentence: "Inconclusive: {viewer}'s session ended because its connection failed, and nothing shows whether their relay or their own link ended it.",
		missing:  "the relay's own record of why it closed the connection",
	}
	ruleSenderThrownOut = rule{
		name:     ruleThrownOut.name,
		sentence: "Inconclusive: either {suspects}, because {viewer} lost {sender}'s {media} when {sender}'s session ended with a failed connection, and nothing shows which of the two ended it.",
		missing:  ruleThrownOut.missing,
	}
	ruleAwaited = rule{
		name:     ruleUplink.name,
		sentence: "{Sender}'s uplink: {viewer} had no stream for {unserved}, while {sender} was cut off from relay {here} and {viewer} was connected to it.",
	}
	ruleAwaitedElsewhere = rule{
		name:     ruleUplinkOrRelay.name,
		sentence: "Inconclusive: {viewer} had no stream for {unserved} while {sender} was cut off from their relay, and nothing shows whether that relay was working.",
		missing:  ruleUplinkOrRelay.missing,
	}
)

// blameAwaited judges a person who had no stream because its sender was cut off. Their own connection speaks for the sender's relay, if it is theirs too.
func blameAwaited(v *verdict.Verdict, u *episode.Unserved) (rule, counsel) {
	uplink := verdict.Blame{Side: verdict.Sender, Cause: verdict.Uplink, Culprit: u.Awaited.Session.Participant}
	if u.Relay == "" || u.Relay != u.Awaited.Relay {
		v.Suspects = []verdict.Blame{uplink, relayBlame(u.Awaited.Relay)}
		return ruleAwaitedElsewhere, counselInconclusive
	}
	v.Blame = uplink
	v.RuledOut = []verdict.RuledOut{
		{Side: verdict.Relay, Reason: "This person stayed connected to the same relay."},
		{Side: verdict.Viewer, Reason: "Nothing left the sender."},
	}
	return ruleAwaited, counselSenderUplink
}
