package cohort

import (
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
)

// While a cohort fails, its members say nothing about their relays. The others on each relay still do.

const (
	// Under privatePercent of a relay's other people, and one more, have trouble of their own.
	privatePercent = 10
	// The relay has failed too if failedPercent of them are in trouble, and they are leastOthers or more.
	failedPercent, leastOthers = 85, 5
	// A fault of both directions takes the members who send, and with them their viewers. That varies by spillPercent from relay to relay.
	spillPercent = 30
	// Where filledPercent of the people are members, most senders are too, and it can take every room.
	filledPercent = 50
)

// Bearing is what a cohort's fault means for a relay in one second. The letters are exported.
type Bearing byte

// The bearings.
const (
	// Unrelated: no member was in trouble there, or hardly any was elsewhere.
	Unrelated Bearing = '.'
	// Explains: the relay's other people were spared, or lost no more than the members whom they watched.
	Explains Bearing = 'e'
	// Clouds: more of them were hit than that but not all, or so many of the senders were members that all might be.
	Clouds Bearing = 'c'
	// Swamped: they were all hit, and they are too few or too mixed up with members to say why.
	Swamped Bearing = 's'
	// FailedToo: they were all hit, though the fault spares what members send.
	FailedToo Bearing = 'f'
)

// Bearings has a Bearing for each relay and each second from First on.
type Bearings struct {
	First  int64
	Relays map[string]string
}

func (b *Bearings) at(relay string, second int64) Bearing {
	if letters, i := b.Relays[relay], second-b.First; i >= 0 && i < int64(len(letters)) {
		return Bearing(letters[i])
	}
	return Unrelated
}

// splitAt is a relay's people in one second of a run.
func splitAt(on *OnRelay, i int) Split {
	s := Split{People: on.People, Members: on.Members}
	if on.Troubled != nil {
		s.Hit, s.MembersHit = int(on.Troubled[i]), int(on.MembersTroubled[i])
	}
	return s.mended()
}

// shortened returns a fault without the end of its run, if a relay had failed then, and members were no longer hit more than others.
func (f Fault) shortened(relays map[string]*OnRelay) Fault {
	names, own := slices.Sorted(maps.Keys(relays)), f.Run.Len()
	for ; own > 0; own-- {
		var splits []Split
		for _, name := range names {
			splits = append(splits, splitAt(relays[name], own-1))
		}
		if evidence(splits) > 0 {
			break
		}
	}
	relayFailed := slices.ContainsFunc(slices.Collect(maps.Values(f.Bearings.Relays)), func(letters string) bool {
		return strings.Count(letters[own:], string(FailedToo))+strings.Count(letters[own:], string(Swamped)) >= leastSeconds
	})
	if own < leastSeconds || !relayFailed {
		return f
	}
	f.Run.Next = f.Run.First + int64(own)
	for name, letters := range f.Bearings.Relays {
		f.Bearings.Relays[name] = letters[:own]
	}
	return f
}

// begunLater returns a fault without the start of its run, if its members were then in trouble only on relays that failed the others too.
func (f Fault) begunLater(relays map[string]*OnRelay) Fault {
	first := 0
	for first < f.Run.Len() && onlyRelaysFailedAt(relays, first) {
		first++
	}
	if f.Run.Len()-first < leastSeconds {
		return f
	}
	f.Run.First, f.Bearings.First = f.Run.First+int64(first), f.Bearings.First+int64(first)
	for name, letters := range f.Bearings.Relays {
		f.Bearings.Relays[name] = letters[first:]
	}
	return f
}

// onlyRelaysFailedAt reports whether some relay failed most of those who are no members in a second of a run, and the members on the rest were well.
func onlyRelaysFailedAt(relays map[string]*OnRelay, i int) bool {
	var failed, rest Split
	for _, on := range relays {
		if here := splitAt(on, i); here.othersPercent(0) >= filledPercent {
			failed.add(here)
		} else {
			rest.add(here)
		}
	}
	return failed.People-failed.Members >= leastOthers && rest.Members >= leastRest && stat.Percent(rest.MembersHit, rest.Members) < runPercent
}

func bearingsOf(run relayvote.Seconds, relays map[string]*OnRelay, harm Flags) Bearings {
	everywhere := make([]Split, run.Len())
	for _, on := range relays {
		for i := range everywhere {
			everywhere[i].add(splitAt(on, i))
		}
	}
	b := Bearings{First: run.First, Relays: map[string]string{}}
	for name, on := range relays {
		if on.Troubled == nil {
			continue
		}
		letters := make([]byte, run.Len())
		for i, all := range everywhere {
			here := splitAt(on, i)
			all.add(Split{People: -here.People, Members: -here.Members, Hit: -here.Hit, MembersHit: -here.MembersHit})
			letters[i] = byte(bearingOf(here, all, on.Senders, harm))
		}
		b.Relays[name] = string(letters)
	}
	return b
}

// othersPercent is the share of those who are no members that was hit, give or take one.
func (s Split) othersPercent(give int) int64 {
	return int64(stat.Percent(max(0, s.Hit-s.MembersHit+give), s.People-s.Members))
}

func bearingOf(here, elsewhere, senders Split, harm Flags) Bearing {
	spills := harm&SentLossy != 0 || harm&SentWhole == 0 && elsewhere.othersPercent(-1) > privatePercent
	// The more of a relay's people are members who were hit, the more of its senders are.
	hitPercent := func(s Split) int64 { return max(1, int64(stat.Percent(s.MembersHit, s.People))) }
	spill := elsewhere.othersPercent(0) * max(hitPercent(here), hitPercent(elsewhere)) / hitPercent(elsewhere)
	switch allHit := stat.Percent(here.Hit, here.People) >= failedPercent && (here.People == here.Members || here.othersPercent(0) >= failedPercent); {
	case here.MembersHit == 0:
		return Unrelated
	case allHit && elsewhere.Members >= leastRest && stat.Percent(elsewhere.MembersHit, elsewhere.Members) < runPercent:
		return Unrelated // the members elsewhere are well, so it is this relay's failure that lengthens the run
	case allHit && !spills && here.People-here.Members >= leastOthers:
		return FailedToo
	case allHit && spills && (spill+spillPercent >= failedPercent || stat.Percent(here.Members, here.People) >= filledPercent):
		return Clouds
	case allHit && harm&SentLossy != 0 && senders.MembersHit > 0 && senders.othersPercent(0) < filledPercent:
		return Clouds // the others' own streams got through, so they may only have lost the members'
	case allHit:
		return Swamped
	case here.othersPercent(-1) <= privatePercent, spills && here.othersPercent(-1) <= spill+spillPercent:
		return Explains
	}
	return Clouds
}

// Control corrects a relay's control in some seconds by the bearings of the cohorts' faults then.
func Control(faults []Bearings, relay string, seconds relayvote.Seconds, control relayvote.Control) relayvote.Control {
	// Of two faults in one second, each makes the other's people look like the relay's doing. So the one that explains most decides.
	order := []Bearing{Unrelated, FailedToo, Swamped, Clouds, Explains}
	count := map[Bearing]int{}
	for second := seconds.First; second < seconds.Next; second++ {
		most := 0
		for i := range faults {
			most = max(most, slices.Index(order, faults[i].at(relay, second)))
		}
		count[order[most]]++
	}
	switch {
	case count[FailedToo] >= leastSeconds && control.OthersHit() && control != relayvote.Engulfed:
		// Bearings count people, so one keynote that loses its host can be all of a relay's others. The control counts rooms.
		return relayvote.Echoed
	case count[FailedToo] >= leastSeconds:
		return relayvote.Confined
	case count[Swamped] >= leastSeconds, hitShare*(count[Explains]+count[Clouds]) < seconds.Len():
		return control
	case count[Explains] > count[Clouds], control == relayvote.Widespread:
		return relayvote.Widespread
	}
	return relayvote.Echoed
}
