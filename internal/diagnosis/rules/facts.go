package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// facts is all that the tables may know of one episode. The functions in the facts_*.go files read it.
type facts struct {
	*episode.Episode
	vantage
	search *episode.Search
	group  *episode.Group
	// viewer is the participant whose episode it is, and empty for an audience's.
	viewer   string
	outcomes *outcomes
	// others lists every other sender that the room had then, the viewer included.
	others []string
	// sender is the sender's own account, and self the viewer's of what they sent.
	sender, self episode.SenderStats
	stats        map[string]episode.SenderStats
	// unmade is how much of the lost picture the sender never made.
	unmade episode.Unmade
	// settled and served remember, by relay, two facts that go through every sender.
	settled map[string]bool
	served  map[string]int
	// acquittedInRoom remembers roomAcquits.
	acquittedInRoom map[string]bool
	// onSendersRelay remembers the neighbours.
	onSendersRelay []string
	relations      relations

	// further is the evidence that is fetched only if a fact asks for it. waits says that one did, in vain.
	further *furtherEvidence
	waits   waits
	// relaysLoss says that the sender's lost packets are put down to a brief failure of its relay.
	relaysLoss bool
	// found is the result that is being weighed.
	found result
}

// vantage is how an episode was seen: in one viewer's own reports, or in an audience's counts.
type vantage interface {
	table() table
	// statsSpan is the time for which senders' accounts are read.
	statsSpan(e *episode.Episode) clock.Span
	// weigh turns witnesses' fates into votes.
	weigh(f *facts, fates [window.Classes]int) votes
	// own is the vote on a sender of the person whose episode it is.
	own(f *facts, from string) votes
	// whole reports whether these viewers were all hit, as far as can be asked.
	whole(f *facts, v votes) bool
	// inTransit reports whether packets that the sender sent did not arrive, or came late.
	inTransit(f *facts) bool
	// shares reports whether another episode was seen from the same place.
	shares(f *facts, other *episode.Episode) bool
}

func vantageOf(e *episode.Episode) vantage {
	if e.Viewer != nil {
		return fromViewer{}
	}
	return fromAudience{}
}

func remembered[T any](known map[string]T, key string, find func(string) T) T {
	value, found := known[key]
	if !found {
		value = find(key)
		known[key] = value
	}
	return value
}

func (q *evaluation) factsOf(e *episode.Episode, g *episode.Group, outcomes *outcomes) *facts {
	f := &facts{
		Episode: e, vantage: vantageOf(e), search: q.Search, group: g, further: &q.further,
		outcomes: outcomes, settled: map[string]bool{}, acquittedInRoom: map[string]bool{}, served: map[string]int{}, stats: map[string]episode.SenderStats{},
	}
	f.others = slices.Concat(outcomes.senders, e.Intact)
	slices.Sort(f.others)
	f.others = slices.DeleteFunc(slices.Compact(f.others), func(from string) bool { return from == e.From })
	if e.Viewer != nil {
		f.viewer = e.Viewer.Session.Participant
		f.self = f.statsOf(f.viewer)
	}
	f.sender, f.unmade = f.statsOf(e.From), e.UnmadeBy(q.Senders[e.From])
	if accountStopsBeforeWitnesses(f) {
		f.sender.Complete, f.sender.Reported = false, false
		f.stats[e.From] = f.sender
	}
	if sendersLossIsStray(f) || sendersLossIsAListeners(f) {
		f.sender.LossPercent = 0
	}
	return f
}

func (f *facts) decide() result {
	f.waits = waits{}
	found := f.byTables()
	f.askControls(found)
	return f.heedGatherers(f.heedControls(found))
}

func (f *facts) byTables() result {
	f.relaysLoss = f.relaysLoss || f.lossWasRelays()
	f.found = f.table().decide(f)
	if stated := ownAccount.decide(f); stated.branch != "" {
		return stated
	}
	found := f.weighRivals()
	if found.rule == ruleSenderRelay && f.Link.Relay == f.sender.Relay && !f.elsewhere().any() {
		// With everybody on it, that the sender is too is beside the point.
		found.rule = ruleRelay
	}
	return found
}

// statsOf returns what a sender's own reports say of the episode's time.
func (f *facts) statsOf(from string) episode.SenderStats {
	return remembered(f.stats, from, func(from string) episode.SenderStats {
		return f.StatsOf(f.search.Senders[from], f.statsSpan(f.Episode))
	})
}

// ownTicket: it is the sender who asks.
func ownTicket(f *facts) bool { return f.From == f.search.Person }

// severe reports whether the fault was too heavy for anyone behind it to be spared.
// A picture that stops because the encoder does is not, as browsers differ in what they make of it.
func (f *facts) severe() bool {
	return f.Severe() && (f.Speech || f.Lossy || !f.sender.FramesCollapsed)
}

// anyOther reports whether some other sender passes the test.
func (f *facts) anyOther(test func(from string) bool) bool {
	return slices.ContainsFunc(f.others, test)
}

// lostOf is what the episode lost of one kind of track.
func (f *facts) lostOf(kind report.Kind) (ms int64) {
	for _, l := range f.Losses {
		if l.Kind == kind {
			ms += l.LostMs
		}
	}
	return ms
}

func speechOnly(f *facts) bool { return f.lostOf(report.Video)+f.lostOf(report.Screen) == 0 }

func outage(f *facts) bool { return f.Outage }

// nothingCame: an outage, also of a sender who has no speech by which an audience's counts could show one.
// It is none if partial loss only took the few packets of a pause in speech.
func nothingCame(f *facts) bool {
	if !f.Speech && f.LossFirst && f.sender.StrainedLately {
		return false // After partial loss, a relay may forward nothing of a picture until its next key frame.
	}
	// An audience's counts show no silence of the picture if its browsers conceal a muted microphone, so the sender's word stands in.
	dark := f.Dark[report.Video] || f.Viewer == nil && senderWentDeaf(f)
	return (f.Outage || dark && !f.Speech && !f.SiblingIntact) && (!f.LossFirst || !mostPacketsCame(f))
}

// oneTrackStopped: nothing came of one of the sender's tracks, and all of another.
func oneTrackStopped(f *facts) bool {
	return f.SiblingIntact && (f.Outage || f.Dark[report.Video])
}

// lostForLong: for longer than a wait for a key frame, or a pause that no report saw.
func lostForLong(f *facts) bool { return f.WorstMs >= withheldMs }

func maybeSwitchedOff(f *facts) bool { return f.Doubtful }

func lostInTransit(f *facts) bool { return f.inTransit(f) }

// nothingMissingInTransit: all that was sent arrived, as far as there are counts to show it.
func nothingMissingInTransit(f *facts) bool {
	return !f.inTransit(f) && (f.CountsLoss || f.Viewer == nil)
}
