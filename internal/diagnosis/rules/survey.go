package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// The tables clear a relay whose other people were spared in an episode's seconds. That takes it that a relay fails people together.
// One that fails them one at a time leaves the marks of a private fault in each episode, and shows only in a survey of some minutes.
// A survey costs rounds, so it is asked last, and only if what has been read already gives a reason.

const (
	// From tellingWitnesses on a relay, the room itself shows whether its people are hit in turn, or always the same few.
	tellingWitnesses = 10
	// From steadyWitnesses on, the share of them that is in trouble at any moment is near that over a minute.
	steadyWitnesses = 200
	// A chronic fault reaches inTurnPercent of the people in under a minute. An office is seldom as many, and almost never crowdPercent.
	inTurnPercent = 40
	// Neighbours who were due tellingBouts between them are seldom spared by luck.
	tellingBouts = 4
	// Whoever is in trouble for ownShare times as long as the relay's people are, and for ownTroublePercent of the time, has a bad line too.
	ownShare, ownTroublePercent = 3, 30
	// An episode is one of a relay's bouts if it is up to boutTailMs longer than their longer ones. Up to twice as long, it may be two in a row.
	boutTailMs = 2000
)

// heedSurveys decides again where a person's own line is blamed or suspected, and their relay may be failing people one at a time.
func (q *evaluation) heedSurveys(findings []*finding) error {
	if q.further.everyRelay == nil {
		return nil
	}
	if err := q.heedMoves(findings); err != nil || q.Person == "" {
		return err // a room's shared episodes are those that hit people together
	}
	if err := q.heedWaysIn(findings); err != nil {
		return err
	}
	findings = slices.DeleteFunc(slices.Clone(findings), func(f *finding) bool {
		worthASurvey := f.restsOnOwnLine() && (mayBeOneOfManyBouts(f.facts) || viewerNeverConnected(f.facts))
		return !worthASurvey
	})
	if len(findings) == 0 {
		return nil
	}
	var subjects []subject
	for _, f := range findings {
		subjects = want(subjects, f.facts.subject(f.facts.Link.Relay))
	}
	questions := q.questionsOn(subjects)
	surveys, err := q.further.everyRelay.Survey(questions...)
	if err != nil {
		return err
	}
	var chronic []chronicFinding
	for _, f := range findings {
		at := slices.Index(subjects, f.facts.subject(f.facts.Link.Relay))
		switch s := &surveys[at]; {
		case viewerNeverConnected(f.facts):
			found, err := q.judgeNewcomers(questions[at], s.Newcomers, viewersDownlink(f.facts), f.strangersRefused)
			if err != nil {
				return err
			}
			if found.branch != "" {
				f.result = found
			}
		case s.Chronic != nil && s.Chronic.Control != relayvote.Widespread && f.facts.fitsBouts(s.Chronic, 2):
			chronic = append(chronic, chronicFinding{finding: f, Chronic: s.Chronic})
		}
	}
	return q.heedChronic(chronic)
}

// restsOnOwnLine reports whether the fault is put between a person and their relay, and is not known to be on the relay's side.
func (f *finding) restsOnOwnLine() bool {
	t := f.facts
	if t.Link.Relay == "" || t.control(t.Link.Relay) == relayvote.Widespread {
		return false
	}
	if f.Side != verdict.Inconclusive {
		return f.Cause == verdict.Downlink && (t.Viewer != nil || ownRelaysViewersAreTheAudience(t))
	}
	// Where the viewer is the only witness, a sender is suspected too, though their own account is clean.
	elsewhere := func(b verdict.Blame) bool {
		return b != viewersRelay(t) && b != viewersDownlink(t) && (b != sendersUplink(t) || !senderClean(t))
	}
	return slices.Contains(f.suspects, viewersRelay(t)) && !slices.ContainsFunc(f.suspects, elsewhere)
}

// ownRelaysViewersAreTheAudience: a sender asks, and those who lost them on their own relay are half of their audience or more.
// One viewer's bout is that much in a small call, and is the sender's episode too if that relay caused it.
func ownRelaysViewersAreTheAudience(f *facts) bool {
	return ownTicket(f) && senderAtSameRelay(f) && atMostHalfGotItWhole(f)
}

// mayBeOneOfManyBouts: the episode is short, and many on the viewer's relay had short trouble at about that time, in this room or in others.
func mayBeOneOfManyBouts(f *facts) bool {
	return f.Span.Length() <= 2*relayvote.LongestBoutSeconds*1000 && (otherRoomsHadBouts(f) || manyHereHadBouts(f))
}

// otherRoomsHadBouts: with this room, a third of the relay's did. It goes by the rooms that have been read, and asks for none.
func otherRoomsHadBouts(f *facts) bool {
	rooms := f.further.rooms[f.subject(f.Link.Relay)]
	if rooms == nil || rooms.WithBouts == 0 {
		return false
	}
	all := votes{rooms.WithBouts + 1, rooms.Rooms - rooms.WithBouts}
	return all.hit+all.spared >= relayvote.LeastChronicRooms && all.atLeast(troubledPercent)
}

// manyHereHadBouts: more of the room's viewers on the relay were in trouble than a crowd has anyway, and not all from the same second on.
func manyHereHadBouts(f *facts) bool {
	troubled := func(fates [window.Classes]int) votes {
		return votes{fates[window.Partly] + fates[window.Later] + fates[window.Already] + fates[window.Together], fates[window.Clean]}
	}
	fates := f.fates(f.From, on(f.Link.Relay))
	here, elsewhere := troubled(fates), troubled(f.fates(f.From, beside(f.Link.Relay)))
	witnesses := here.hit + here.spared
	if witnesses < tellingWitnesses {
		return false
	}
	// A few seconds of so few people often miss a chronic fault, so there the viewer's own bouts are a reason too.
	if witnesses < steadyWitnesses && here.hit > 0 && f.keepsComing() {
		return true
	}
	if here.hit < 2 || fates[window.Together] == here.hit {
		return false
	}
	// The room's other relays show how much trouble its people have anyway.
	usual := stat.Percent(elsewhere.hit, elsewhere.hit+elsewhere.spared)
	// That can be a fifth of them in a long episode. Where another fault hit most of the room, it shows nothing.
	usualIsSure := witnesses >= steadyWitnesses && elsewhere.hit+elsewhere.spared >= episode.Several*witnesses && usual < inTurnPercent
	if usualIsSure && !here.atLeast(usual+privatePercent/2) {
		return false
	}
	return here.atLeast(2*privatePercent) || elsewhere.any() && here.atLeast(max(privatePercent, episode.Several*usual))
}

// keepsComing reports whether the viewer lost the same sender in another short episode.
func (f *facts) keepsComing() bool {
	return f.Viewer != nil && slices.ContainsFunc(f.search.Episodes, func(e *episode.Episode) bool {
		another := e.Viewer == f.Viewer && e.From == f.From && !e.Span.Overlaps(f.Span)
		return another && e.Span.Length() <= relayvote.LongestBoutSeconds*1000
	})
}

// fitsBouts reports whether the episode is no longer than so many of a relay's bouts. A far longer one has a cause of its own.
func (f *facts) fitsBouts(c *relayvote.Chronic, bouts int64) bool {
	return f.Span.Length() <= bouts*c.LongBout*1000+boutTailMs
}

const branchChronic = "relay-chronic"

// chronicFinding is an episode in a chronic stretch of the viewer's relay.
type chronicFinding struct {
	*finding
	*relayvote.Chronic
	// throughout has how the room's other viewers fared in the stretch.
	throughout *episode.Group
}

// heedChronic blames the relay if its trouble is spread over many rooms or many people, and the other relays are far better.
// Votes name nobody, so a few bad links in each room leave much the same. The room's own witnesses are therefore asked too.
func (q *evaluation) heedChronic(findings []chronicFinding) error {
	var probes []*episode.Group
	for i := range findings {
		f := &findings[i]
		f.throughout = q.Throughout(f.group, f.Seconds.Span())
		if f.network() != "" {
			f.throughout.Probe.Witnesses = episode.SampledNeighbours
		}
		probes = append(probes, f.throughout)
	}
	if err := q.Compare(probes, nil, nil); err != nil {
		return err
	}
	for _, f := range findings {
		if f.Control == relayvote.Uncontrolled && f.Compared < tellingWitnesses {
			continue // so few may all have bad lines, and nobody shows what is usual
		}
		hit := f.hitInTurn()
		if hit != no && f.network() != "" && f.turnover().Spared > 0 {
			neighbours, err := q.Neighbours(f.throughout, f.facts.Span.From)
			if err != nil {
				return err
			}
			hit = f.heedNetworks(hit, neighbours)
		}
		// A doubt about both the people and the other relays leaves too little to set against the viewer's own marks.
		if hit == yes || hit == unknown && f.Control == relayvote.Confined {
			f.result = f.judge(hit)
		}
	}
	return nil
}

func (f *chronicFinding) judge(hitInTurn truth) result {
	found := result{branch: branchChronic, stretch: f.Seconds.Span()}
	likeTheRest := f.facts.fitsBouts(f.Chronic, 1) && !f.faredFarWorse()
	switch {
	case f.Control == relayvote.Uncontrolled:
		found.rule = ruleChronicUncontrolled
	case f.Control != relayvote.Confined:
		found.rule = ruleChronicElsewhere
	case hitInTurn == unknown, f.facts.Viewer == nil && !likeTheRest:
		found.rule = ruleChronicForSome
	case !likeTheRest:
		found.rule = ruleWorseThanBouts
	default:
		found.Blame, found.rule = viewersRelay(f.facts), ruleChronic
		return found
	}
	found.Blame, found.suspects = either(viewersRelay, viewersDownlink)(f.facts)
	return found
}

// faredFarWorse reports whether the viewer was in trouble for far more of the stretch than the relay's people were.
func (f *chronicFinding) faredFarWorse() bool {
	_, percent := f.ownTrouble()
	return percent >= ownTroublePercent && 10*percent >= ownShare*f.Permille
}

// ownTrouble returns how many episodes the viewer had in what the ticket spans of the stretch, and for what share of that time.
func (f *chronicFinding) ownTrouble() (bouts int, percent int64) {
	t := f.facts
	read := f.Seconds.Span().Intersect(t.search.Span)
	var troubledMs int64
	for _, e := range t.search.Episodes {
		if e.Viewer == t.Viewer && e.From == t.From && e.Span.Overlaps(read) {
			bouts, troubledMs = bouts+1, troubledMs+e.Span.Intersect(read).Length()
		}
	}
	return bouts, stat.Percent(troubledMs, max(read.Length(), episode.ProbeMs))
}

// hitInTurn is whether the trouble is everybody's on the relay, and not always the same few people's.
func (f *chronicFinding) hitInTurn() truth {
	turnover := f.turnover()
	peers := votes{turnover.Hit, turnover.Spared}
	witnesses := peers.hit + peers.spared
	if f.RoomsHit < relayvote.LeastChronicRooms {
		switch {
		case witnesses < tellingWitnesses, !peers.atLeast(inTurnPercent), turnover.AtOnce:
			return no
		default:
			return given(peers.atLeast(crowdPercent), true)
		}
	}
	dueBouts := f.dueBouts(witnesses)
	hitPercent := stat.Percent(peers.hit, witnesses)
	fewHit := 2*hitPercent <= f.DuePercent()
	switch {
	case witnesses == 0:
		return given(!f.Uneven, true)
	case witnesses >= tellingWitnesses && !peers.atLeast(inTurnPercent):
		return no // a crowd's few bad lines, however many bouts they have
	case witnesses >= tellingWitnesses && turnover.AtOnce:
		return unknown
	case peers.hit == 0 && dueBouts >= tellingBouts, fewHit && (dueBouts >= 2*tellingBouts || f.Uneven):
		return no
	}
	return given(!f.Uneven && 100*hitPercent >= crowdPercent*f.DuePercent(), true)
}

func (f *chronicFinding) turnover() episode.Turnover {
	return episode.TurnoverOn(f.facts.Link.Relay, f.facts.From, f.throughout.Answer)
}

// dueBouts gives some neighbours as many bouts each as the relay's people have on average, or as the viewer had.
func (f *chronicFinding) dueBouts(neighbours int) int {
	ownBouts, _ := f.ownTrouble()
	return max(neighbours*f.Bouts/max(1, f.Compared), neighbours*ownBouts)
}

// network is the viewer's tag. An episode of a sender's audience has none.
func (f *chronicFinding) network() string {
	if f.facts.Viewer == nil {
		return ""
	}
	return f.facts.Viewer.Session.Tags.Get(cohort.NetworkTag)
}

// heedNetworks corrects hitInTurn by the neighbours' tags. A relay hits its people whatever their provider,
// so it is not to blame if the viewer's provider's people were hit and those of other providers were spared.
func (f *chronicFinding) heedNetworks(hitInTurn truth, neighbours []episode.Neighbour) truth {
	alike, strangers := votes{hit: 1}, votes{} // the viewer is the first
	for _, n := range neighbours {
		among := &strangers
		switch n.Tags.Get(cohort.NetworkTag) {
		case "":
			continue
		case f.network():
			among = &alike
		}
		if n.Hit {
			among.hit++
		} else {
			among.spared++
		}
	}
	switch {
	case alike.hit <= alike.spared, strangers.spared == 0, strangers.atLeast(2 * privatePercent):
		return hitInTurn
	case f.dueBouts(strangers.spared) >= tellingBouts:
		return no
	}
	return unknown
}

var (
	ruleChronic = rule{
		name:     "relay-chronic",
		sentence: "Relay {relay}: {audience} lost {whose} {media}, and the people on {relay} were hit like that again and again, each at moments of their own, far more often than those on other relays.",
	}
	ruleChronicElsewhere = rule{
		name:     ruleEchoed.name,
		sentence: "Inconclusive: either {suspects}, because the viewers on {here} lost audio or video again and again, and those on other relays did so too, though less often.",
		missing:  ruleEchoed.missing,
	}
	ruleChronicForSome = rule{
		name:     rulePartOfRelay.name,
		sentence: "Inconclusive: either {suspects}, because many of the viewers on {here} lost audio or video again and again, but not all alike, so they may share a network.",
		missing:  rulePartOfRelay.missing,
	}
	ruleWorseThanBouts = rule{
		name:     ruleOwnLinkToo.name,
		sentence: "Inconclusive: either {suspects}, because the viewers on {here} lost audio or video again and again, but far less than {viewer} did.",
		missing:  ruleOwnLinkToo.missing,
	}
	ruleChronicUncontrolled = rule{
		name:     ruleNoControl.name,
		sentence: "Inconclusive: either {suspects}, because the viewers on {here} lost audio or video again and again, and the other relays have too few viewers to compare.",
		missing:  ruleNoControl.missing,
	}
)
