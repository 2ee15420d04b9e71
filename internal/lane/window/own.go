package window

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
)

// ownSessions is the sessions that a probe names or skips, and what has been found of them.
type ownSessions struct {
	roster *roster.Roster
	// slots has them all, in order.
	slots   []uint32
	skipped []uint32

	ballots   []ballot
	casts     []cast
	witnesses []verdict.Witness
}

// ballot is a named session's votes, which are some of the casts.
type ballot struct {
	relay, by string
	from, to  int
}

func (p *Probe) ownSessions(r *roster.Roster) ownSessions {
	own := ownSessions{roster: r}
	for _, participant := range p.Named {
		own.slots = append(own.slots, r.Of(participant)...)
	}
	if p.Skip != "" {
		if slot, here := r.Slot(p.Skip); here {
			own.skipped, own.slots = []uint32{slot}, append(own.slots, slot)
		}
	}
	slices.Sort(own.slots)
	own.slots = slices.Compact(own.slots)
	return own
}

// count counts in the session that was judged last, and returns its status. If the probe names it, its votes go under its own name.
func (own *ownSessions) count(p *partial, j *judge, f *fared, slot uint32, hash [2]uint64) status {
	if f.status == absent || slices.Contains(own.skipped, slot) {
		return absent
	}
	if _, named := slices.BinarySearch(own.slots, slot); named {
		from := len(own.casts)
		own.casts, j.casts = append(own.casts, j.casts...), j.casts[:0]
		own.ballots = append(own.ballots, ballot{j.legend.relays.list()[f.relay], own.roster.Participant(slot), from, len(own.casts)})
		if f.status >= spared {
			own.witnesses = append(own.witnesses, witness(own.roster, slot, f.status))
		}
	}
	p.add(j, f, slot, hash, 1)
	return f.status
}

func (own *ownSessions) addTo(a *ProbeAnswer, l *legend) {
	if len(own.ballots) > 0 {
		sortBy(own.witnesses, compareWitnesses)
		a.Outcomes, a.Named = own.outcomes(l.senders.list), own.witnesses
	}
}

// outcomes puts the ballots' votes in order. In a gallery they are thousands, so it compares the names of only the ballots and the senders.
func (own *ownSessions) outcomes(senders []string) []Outcome {
	slices.SortFunc(own.ballots, func(a, b ballot) int { return cmp.Or(strings.Compare(a.relay, b.relay), strings.Compare(a.by, b.by)) })
	// Each sender's outcomes are first counted, and then written up to ends. Latest has the last of them, if it is of the present voter.
	ends, latest := make([]int, len(senders)), make([]*ballot, len(senders))
	each := func(visit func(voter *ballot, one cast)) {
		var voter *ballot
		for i := range own.ballots {
			b := &own.ballots[i]
			if voter == nil || voter.by != b.by || voter.relay != b.relay {
				voter = b
			}
			for _, one := range own.casts[b.from:b.to] {
				if latest[one.sender()] != voter {
					latest[one.sender()] = voter
					ends[one.sender()]++
				}
				visit(voter, one)
			}
		}
		clear(latest)
	}
	each(func(*ballot, cast) {})
	count := 0
	for _, sender := range orderOf(senders) {
		ends[sender], count = count, count+ends[sender]
	}
	all := make([]Outcome, count)
	each(func(voter *ballot, one cast) {
		var c counters
		c.add(one.vote(), 1)
		o := &all[ends[one.sender()]-1]
		o.From, o.Relay, o.By = senders[one.sender()], voter.relay, voter.by
		c.addTo(o)
	})
	return all
}

func witness(r *roster.Roster, slot uint32, found status) verdict.Witness {
	return verdict.Witness{Session: r.ID(slot), Participant: r.Participant(slot), Affected: found == affected}
}
