package votes

import "example.com/freezeframe/internal/diagnosis/relayvote"

// countVoteless counts a report that casts no vote, though its room may suffer from its relay. See relayvote.Voteless.
func (v Voter) countVoteless(relay string, second int64) {
	b := v.book
	came := lateness{late: b.furthest.isLate(second) && b.latenessOn(b.named(relay), second).late}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range [...]string{relayvote.Voteless, relayvote.VotelessOn(relay)} {
		p := b.openPage(pageID{relay: name, lane: v.lane, first: second - second%pageSeconds, lateness: came})
		p.counts[second%pageSeconds][relayvote.Fine]++
	}
}
