package observation

import (
	"fmt"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// words are what is said of an observation.
type words struct {
	// clause is its sentence, without the full stop.
	clause string
	// advice is for the agent. With none, the verdict keeps its own advice and reply.
	advice string
	// told is the clause for the customer, and next what they can do. Neither has an id or a name.
	told, next string
	// elsewhere says that the cause was not at the person who complains.
	elsewhere bool
}

func seconds(ms int64) string { return fmt.Sprintf("%d s", max(1, (ms+500)/1000)) }

func lasting(span clock.Span, throughout bool) string {
	if throughout {
		return "throughout"
	}
	return "for " + seconds(span.Length())
}

// whose is how the customer's reply calls what belongs to the person.
func (p *person) whose() string {
	if p.complains {
		return "your"
	}
	return "the presenter's"
}

// counselled adds the counsel on the person who complains, or the advice on a sender, about whom a customer can do nothing.
func (p *person) counselled(w words, ownAdvice, ownNext, onSender string) words {
	if p.complains {
		w.advice, w.next = ownAdvice, ownNext
	} else {
		w.advice, w.elsewhere = fmt.Sprintf(onSender, p.name), true
	}
	return w
}

func unmeasuredWords(p person) words {
	return words{
		clause: p.name + " watched on a player that cannot report, so nothing is known of what they got",
		advice: "Give no all-clear. Look in the logs of the player or the CDN.",
		told:   "you watched on a player that sends us no measurements, so we cannot see what happened there",
		next:   "Please tell us which device and app you used.",
	}
}

// noReportsWords has counsel only for a stay that began near the span. Of an older one, only its left_at tells.
func noReportsWords(p person, howLong string, justJoined bool) words {
	w := words{clause: fmt.Sprintf("%s was registered%s, and no report has come from their app", p.name, howLong)}
	if justJoined {
		w.advice = "Ask whether the page or the app loaded at all. A blocker, an old browser or a firewall can stop it."
		w.told = "you were let in, but your app never contacted us, so it may not have loaded"
		w.next = "Please try again with another browser or network, and without an ad blocker."
	}
	return w
}

func neverConnectedWords(p person, span clock.Span) words {
	return words{
		clause: fmt.Sprintf("%s's media connection never came up, in %s of trying", p.name, seconds(span.Length())),
		advice: "Ask them to try another network, or to switch off a VPN. If others could not join either, tell operations.",
		told:   "your app could not connect to our servers for picture and sound",
		next:   "Trying another network, or switching off a VPN, often helps.",
	}
}

func removedWords(p person, reason string) words {
	return words{
		clause: fmt.Sprintf("%s's stay was ended for them, with the reason %q", p.name, reason),
		advice: "The platform ended this stay. Its own log says who did that, and why.",
		told:   "your stay was ended from our side",
		next:   "A moderator, or joining from a second device, can do that.",
	}
}

func rejoinedWords(p person, times int, awayMs int64) words {
	w := words{
		clause: fmt.Sprintf("%s's stay ended, and they were back after %s", p.name, seconds(awayMs)),
		advice: "Ask whether they reloaded the page or were thrown out. If they were, look in the app's own log.",
		told:   "you were out of the room for " + seconds(awayMs) + ", and then joined again",
		next:   "If you did not leave or reload the page yourself, please tell us what you saw.",
	}
	if times > 1 {
		w.clause = fmt.Sprintf("%s's stay ended and began again %d times, with %s away in all", p.name, times, seconds(awayMs))
		w.told = fmt.Sprintf("you were out of the room %d times, for %s in all", times, seconds(awayMs))
	}
	return w
}

func absentWords(names []string, span clock.Span) words {
	were := "was"
	if len(names) > 1 {
		were = "were"
	}
	who := strings.Join(names, " and ")
	return words{
		clause:    fmt.Sprintf("%s %s out of the room for %s, so there was nothing to receive", who, were, seconds(span.Length())),
		advice:    fmt.Sprintf("Ask %s whether they left on purpose.", who),
		told:      "whoever you were watching was out of the room for " + seconds(span.Length()) + ", so there was nothing to show",
		elsewhere: true,
	}
}

func notPlayedWords(p person, span clock.Span) words {
	return words{
		clause: fmt.Sprintf("%s's device played none of the sound that it received for %s", p.name, seconds(span.Length())),
		advice: "Ask them to check their speaker or headset, and to reload the page.",
		told:   "the sound reached your device, which did not play it",
		next:   "Reloading the page, or choosing the speaker again, usually brings it back.",
	}
}

func delayWords(p person, tripMs int64, span clock.Span, others delayed) words {
	trip := fmt.Sprintf("%.1f s", float64(tripMs)/1000)
	w := words{
		clause: fmt.Sprintf("%s's round trip to the relay was %s for %s, so picture and sound came late", p.name, trip, seconds(span.Length())),
		told:   fmt.Sprintf("picture and sound took about %s longer on their way through our servers", trip),
	}
	switch {
	case others.shared():
		w.clause += fmt.Sprintf(", and it was as slow for %d of the %d compared on that relay", others.slow, others.compared)
		w.advice = "Others had it too. Unless they all share one network, pass the relay and the time on to operations."
		w.told, w.next = w.told+", for others too", "We are sorry."
	case others.relayBlamed:
		w.advice, w.next = "That relay was failing, so pass the delay on to operations too.", "We are sorry."
	case others.compared == 0:
		w.advice = "This room has no other round trip on that relay to compare, so the delay may be the relay's or " + p.name + "'s. Ask operations about its load first."
		w.next = "We cannot tell which end was slow."
	default:
		w.told = fmt.Sprintf("%s connection to our servers had a delay of about %s, so picture and sound came late", p.whose(), trip)
		return p.counselled(w, "Ask them to switch off a VPN and to stop other transfers, or to try another network.",
			"Switching off a VPN, stopping other transfers, or another network usually helps.", "Ask %s to switch off a VPN and to stop other transfers.")
	}
	return w
}

func mutedWords(p person, d device, span clock.Span, throughout bool) words {
	how := fmt.Sprintf("%s was %s %s", d.name, d.switchedOff, lasting(span, throughout))
	return p.counselled(words{clause: p.name + "'s " + how, told: p.whose() + " " + how},
		"Show them where to switch the "+d.name+" on in the app.", "Please check its button in the app next time.", "%s had the "+d.name+" "+d.switchedOff+".")
}

func notSendingWords(p person, d device, span clock.Span, throughout bool) words {
	how := fmt.Sprintf("app sent no %s %s", d.makes, lasting(span, throughout))
	return p.counselled(words{clause: p.name + "'s " + how, told: p.whose() + " " + how},
		"Ask them to allow the "+d.name+" in the browser and in the system's settings, and check that their role may use it.",
		"Please check that the app is allowed to use your "+d.name+".", "Ask %s whether the app may use the "+d.name+".")
}

func silentWords(p person, span clock.Span) words {
	return words{
		clause: fmt.Sprintf("%s's microphone was on and gave only silence for %s", p.name, seconds(span.Length())),
		advice: "Ask them to check which microphone is chosen, and whether it has a mute switch of its own.",
		told:   "your microphone was on, but picked up no sound",
		next:   "Please check which microphone is chosen, and whether it has a mute switch of its own.",
	}
}

func notForwardedWords(p person, d device, span clock.Span) words {
	return words{
		clause: fmt.Sprintf("%s sent %s for %s, and nobody else in the room received it", p.name, d.makes, seconds(span.Length())),
		advice: "Their " + d.name + " worked. Check their permission to publish and the others' subscriptions, and tell operations.",
		told:   "your app was sending your " + d.makes + ", but it was not passed on to the others",
		next:   "We are sorry.",
	}
}

// meanwhileWords blames nobody, as the person's own link may have failed at the same time.
func meanwhileWords(f fared, relay string, sameStreams bool) words {
	where := "in the room"
	if sameStreams {
		where = "on the same streams"
	}
	if relay != "" {
		where += " and relay " + relay
	}
	if f.ofPanel {
		where = "of the panel " + where
	}
	others := fmt.Sprintf("the %d others %s", f.watching, where)
	if f.watching == 1 {
		others = "the one other viewer " + where
	}
	switch {
	case f.reporting == 0:
		return words{clause: "No report has come from " + others + " either"}
	case f.sharedMs == 0 && f.heardMs == 0:
		return words{clause: fmt.Sprintf("Reports have come from only %d of %s", f.reporting, others)}
	case f.sharedMs == 0 && f.heardMs+handOverMs <= f.gapMs:
		return words{clause: fmt.Sprintf("How %s fared is known for only %s of those %s, in which they shared no trouble", others, seconds(f.heardMs), seconds(f.gapMs))}
	case f.sharedMs == 0:
		return words{clause: "No trouble was shared by " + others}
	case f.watching == 1:
		return words{clause: fmt.Sprintf("For %s, %s was without picture or sound", seconds(f.sharedMs), others)}
	}
	return words{clause: fmt.Sprintf("For %s, up to %d of %s were without picture or sound", seconds(f.sharedMs), f.hit, others)}
}

// blindSpot is what the reports do not measure of a complaint.
type blindSpot struct {
	what, advice, next string
}

func (s blindSpot) reply() string {
	return "We cannot measure " + s.what + ", so our records cannot rule out what you describe. " + s.next
}

// These take the all-clear back from a ticket with words that were not recognised, and say what was checked.
const (
	unrecognised    = "a complaint that was not recognised"
	checkedSentence = "The ticket may complain of something that was not recognised: only lost picture or speech, the connection and its delay were checked."
	checkedAdvice   = "Give no all-clear before you have read what they complain of."
	// besideEpisode takes the place of checkedAdvice if there was one.
	besideEpisode = "Check that this episode is what they complain of."
	checkedReply  = "We checked only for lost picture or sound, and for a broken or slow connection, so our records cannot rule out anything else that you describe."
)

// onlyLosses keeps an all-clear true if its ticket's complaint was misread.
const onlyLosses = "That check finds only lost picture or sound, so please tell us if your trouble was something else."

var blindSpots = map[verdict.Complaint]blindSpot{
	verdict.OfEcho: {
		what:   "echo",
		advice: "Echo usually comes from another participant's loudspeaker: ask who was not using a headset.",
		next:   "It usually stops once everybody who speaks uses a headset.",
	},
	verdict.OfLipSync: {
		what:   "whether sound and picture were in step",
		advice: "Ask whether they used a wireless headset or a television, and whether reloading helped.",
		next:   "Reloading the page, or a wired headset, often helps.",
	},
	verdict.OfBlur: {
		what:   "how sharp the picture was",
		advice: "A slow link gets a smaller picture: ask about their network, and look at the bit rates in the timeline.",
		next:   "A slow connection gets a smaller picture, so a cable or stopping other downloads often helps.",
	},
	verdict.OfDelay: {
		what:   "how long the player held picture and sound back",
		advice: "No lasting round trip of over a second was reported. Ask how far behind they were, and whether reloading helped.",
		next:   "Reloading the page often helps.",
	},
	verdict.OfNoSound: {
		what:   "the volume, or which speaker the sound went to",
		advice: "Ask them to check the volume, the chosen speaker, and whether the tab is muted.",
		next:   "Please check the volume, the chosen speaker, and whether the tab is muted.",
	},
	verdict.OfNotHeard: {
		what:   "how loud the microphone was",
		advice: "Ask them to check which microphone is chosen, and its level.",
		next:   "Please check which microphone is chosen, and its level.",
	},
	verdict.OfBeingDropped: {
		what:   "why a stay ended",
		advice: "Compare the end of their stay with that of the event, and look in the platform's log for who ended it.",
		next:   "Please tell us what the app showed at that moment.",
	},
	verdict.OfFailedJoin: {
		what:   "attempts to join that did not get as far as the room",
		advice: "They were in the room for some of this time. Look in the platform's log for attempts that were refused.",
		next:   "Please tell us what the app showed when you tried.",
	},
	verdict.OfNotSeen: {
		what:   "what the camera's picture showed",
		advice: "Ask them to check which camera is chosen, and that its lens is not covered.",
		next:   "Please check which camera is chosen, and that its lens is not covered.",
	},
}
