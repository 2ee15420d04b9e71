package rules

import (
	"slices"
	"sort"
	"strings"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// votes counts the witnesses that can tell: those that shared an episode, and those that were spared it.
type votes struct{ hit, spared int }

func (v votes) any() bool { return v.hit+v.spared > 0 }

func (v votes) atLeast(share int) bool { return v.hit > 0 && 100*v.hit >= share*(v.hit+v.spared) }

func (v votes) most() bool { return v.atLeast(episode.MostPercent) && v.hit > v.spared }

// cleared reports whether there are witnesses, and most were spared.
func (v votes) cleared() bool { return v.any() && v.hit < v.spared }

// crowd reports whether more were hit than share one link, and they are most by a wide margin.
func (v votes) crowd() bool { return v.hit >= crowd && v.atLeast(crowdPercent) }

func (v votes) plus(o votes) votes { return votes{v.hit + o.hit, v.spared + o.spared} }

// count returns the votes of one sender's witnesses. The person whose episode it is is not among them.
func (f *facts) count(from string, among filter) votes { return f.weigh(f, f.fates(from, among)) }

// countWithOwn is count, with the viewer's vote if they pass the filter.
func (f *facts) countWithOwn(from string, among filter) votes {
	v := f.count(from, among)
	if among.passes(f.Link.Relay, f.viewer) {
		v = v.plus(f.own(f, from))
	}
	return v
}

// audience is all who took in the lost sender, the viewer included. elsewhere is those on other relays than the viewer's.
func (f *facts) audience() votes { return f.countWithOwn(f.From, anywhere) }

// watched reports whether anybody reported on the lost sender.
func (f *facts) watched() bool { return f.fates(f.From, anywhere) != [window.Classes]int{} }

func (f *facts) elsewhere() votes { return f.count(f.From, beside(f.Link.Relay)) }

// withPartly adds the witnesses who had trouble for only some of the episode, if that shows them to be spared.
// Steady says that the fault was too even for anyone behind it to miss most of it by luck.
func (f *facts) withPartly(v votes, fates [window.Classes]int, steady bool) votes {
	long := f.CoreSpan().Length() >= episode.LongMs || undated(f)
	switch {
	case f.severe() && (f.Outage || v.hit == 0 || long):
		v.spared += fates[window.Partly] + fates[window.Grazed]
	// Luck spares some for part of a long and mild episode, but not three in four.
	case !f.severe() && long && (steady || episode.Several*v.hit <= fates[window.Partly]):
		v.spared += fates[window.Partly]
	}
	return v
}

func (f *facts) fates(from string, among filter) [window.Classes]int {
	return f.relationTo(from).outcomes.fates(among, f.discountOf(from))
}

func (f *facts) discountOf(from string) discount {
	return discount{viewer: f.viewer, resumed: f.relationTo(from).resumed, outage: from == f.From && f.longOutage()}
}

// fatesBarHiccups is the fates of all the lost sender's witnesses, with those who had only a hiccup counted as clean.
// Heavy loss of speech shows in every report of whoever is behind it, whatever their browser books. Anybody may stumble once or twice in so long a time.
// It takes the sender's word too, as a witness whose reports stop in an outage has only a moment of it.
func (f *facts) fatesBarHiccups() [window.Classes]int {
	all := f.fates(f.From, anywhere)
	if f.Viewer == nil || !f.Speech || f.LossPercent < episode.SeverePercent || brief(f) || vaguelyPlaced(f) || !senderClean(f) {
		return all
	}
	var here, total int
	for tick := range f.group.Answer.All {
		if f.group.Probe.Core>>tick&1 != 0 {
			here, total = here+int(f.group.Answer.Near[tick]), total+int(f.group.Answer.All[tick])
		}
	}
	pardon := func(among filter, hitTicks int) {
		if partly := f.fates(f.From, among)[window.Partly]; episode.Several*hitTicks < partly*f.group.Probe.Core.Len() {
			all[window.Clean], all[window.Partly] = all[window.Clean]+partly, all[window.Partly]-partly
		}
	}
	pardon(on(f.Link.Relay), here)
	pardon(beside(f.Link.Relay), total-here)
	return all
}

// frozeTogether counts those who lost a sender from the episode's first second on, with or without their packets, against those who lost nothing.
func (f *facts) frozeTogether(from string, among filter) (v votes) {
	for _, o := range f.outcomes.of(from, among) {
		if among.passes(o.Relay, o.By) {
			v = v.plus(votes{o.Classes[window.Together], o.Classes[window.Clean]})
		}
	}
	return v
}

func hitIn(o *window.Outcome) int {
	return o.Classes[window.Later] + o.Classes[window.Already] + o.Classes[window.Together]
}

// longOutage reports whether the viewer got no packets for long.
func (f *facts) longOutage() bool {
	dark := f.Viewer != nil && f.Dark[report.Audio] && f.Dark[report.Video] && f.CoreSpan().Length() >= episode.LongMs && f.HarmPercent >= episode.MostPercent
	return dark && !f.Coarse
}

// overtaken reports whether the witnesses were hit together, but after this episode began.
func (f *facts) overtaken() bool {
	fates := f.fates(f.From, anywhere)
	return fates[window.Later] >= episode.Several && fates[window.Later] > fates[window.Together]+fates[window.Already]+fates[window.Clean]
}

// forestalled reports whether most of the witnesses who were hit were in trouble before the episode began.
func (f *facts) forestalled() bool {
	fates := f.fates(f.From, anywhere)
	return fates[window.Already] > fates[window.Together]+fates[window.Later]
}

// witnessesStarved reports whether most of the witnesses who were hit were missing packets.
func (f *facts) witnessesStarved() bool {
	var starved, hit int
	for _, o := range f.outcomes.of(f.From, anywhere) {
		starved += o.Starved
		hit += o.Classes[window.Grazed] + hitIn(&o)
	}
	return 2*starved > hit
}

// silent counts the witnesses who got nothing of a sender, and cannot say if anything was sent.
func (f *facts) silent(from string, among filter) (n int) {
	outcomes := f.outcomes.of(from, among)
	for i := range outcomes {
		if o := &outcomes[i]; among.passes(o.Relay, o.By) {
			n += o.Silent
		}
	}
	return n
}

func (f *facts) turnout(relay string) window.Turnout {
	turnouts := f.group.Answer.Turnouts
	if i, found := sort.Find(len(turnouts), func(i int) int { return strings.Compare(relay, turnouts[i].Relay) }); found {
		return turnouts[i]
	}
	return window.Turnout{}
}

// serves reports whether a relay was delivering some other sender well.
func (f *facts) serves(relay string) bool {
	return f.anyOther(func(from string) bool { return f.countWithOwn(from, on(relay)).cleared() })
}

// Facts about who was hit.

func severalHit(f *facts) bool { return f.audience().hit > 1 }

func crowdHit(f *facts) bool {
	audience := f.audience()
	return audience.hit >= episode.Several && audience.most()
}

func wholeAudienceHit(f *facts) bool { return f.whole(f, f.audience()) }

func hitOnSeveralRelays(f *facts) bool {
	return severalHit(f) && f.elsewhere().any() && f.Link.Relay != ""
}

func oneViewerHit(f *facts) bool { return f.count(f.From, anywhere).hit < 2 }

// fewOthersHit: there are other viewers, and no more of them were hit than have private trouble anyway.
func fewOthersHit(f *facts) bool {
	others := f.count(f.From, anywhere)
	return others.spared > 0 && !others.atLeast(2*privatePercent)
}

// everybodyHit: most viewers lost the sender, on this relay and on the others.
// Fewer will do if the sender's own loss confirms it, or if the fault is mild and shows only in browsers that count freezes.
func everybodyHit(f *facts) bool {
	if senderStarved(f) {
		return true
	}
	if gotOut(f) || viewersRelayFailedApart(f) || lostAfterAnAcquittedRelay(f) {
		return false
	}
	audience, here, elsewhere := f.audience(), f.countWithOwn(f.From, on(f.Link.Relay)), f.elsewhere()
	confirmed := senderLostPackets(f) && (audience.hit > 1 || !f.severe() && senderLostHeavily(f))
	if confirmed && audience.atLeast(confirmedPercent) {
		return !elsewhere.any() || elsewhere.atLeast(confirmedPercent)
	}
	evenlyHit := elsewhere.hit >= episode.Several && elsewhere.atLeast(confirmedPercent) && here.atLeast(confirmedPercent)
	return f.Viewer != nil && !f.severe() && evenlyHit || audience.most() && (!elsewhere.any() || here.most() && elsewhere.most())
}

// gotOut: a sender who lost nothing reached several on some other relay whole, and no more there lost them than have trouble of their own. So the stream left the sender's relay.
func gotOut(f *facts) bool {
	return senderClean(f) && f.severe() && slices.ContainsFunc(f.group.Answer.Turnouts, func(t window.Turnout) bool {
		if t.Relay == f.sender.Relay || 100*t.Affected > privatePercent*t.Compared || t.Compared < episode.Several {
			return false
		}
		return 100*f.fates(f.From, on(t.Relay))[window.Clean] >= (100-2*privatePercent)*t.Compared
	})
}

// fewWitnessesClean: no viewer gets what never reached the relay, so the few who claim to have been fine are not believed.
func fewWitnessesClean(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	return fates[window.Clean] < episode.Several && fates[window.Partly] == 0 && f.ErrMs <= episode.VagueErrMs && !f.Coarse
}
