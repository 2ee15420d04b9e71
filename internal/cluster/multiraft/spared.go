package multiraft

import "time"

// Spared reports whether the copy has gone on without a vouch that was given at a time, as its peers had all that it lacked.
// A vouch that takes effect begins an era, which is numbered no lower than its second.
func (g *Group) Spared(vouchedAt time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	wentOn := g.raft != nil && !g.waitsForPeers()
	return wentOn && era(g.state.Term) < era(nextEra(0, vouchedAt))
}
