package node_test

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

// While a room owes reports, an incident reads the owner's pages of totals. Those lack that room, so they must never come with a watermark that has passed.
func TestAnIncidentsTotalsAreWholeOnceTheirWatermarkHasPassed(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{Lateness: time.Hour})
	opened := time.Now().Add(-10 * time.Minute).UnixMilli()
	prompt, slow := call{id: "prompt", relay: "fra-1", opened: opened, people: 3}, call{id: "slow", relay: "ams-1", opened: opened, people: 3}
	owing := must(c.nodes[0].Router.Registrar.Register(c.ctx, slow.id, slow.sessions()))
	c.hold(prompt)
	want := relayvote.Want{Relay: relayvote.AllRelays, About: prompt.relay, Seconds: relayvote.SecondsOver(prompt.span())}
	question := &query.VotesQuestion{Wants: []relayvote.Want{want}, Until: prompt.span().To, Whole: true, Incident: true}
	ask := func() (relays int, passed bool) {
		votes := must(c.nodes[0].Router.Votes(c.ctx, question))
		evidence := votes.Evidence[0]
		return len(relayvote.AddUp(evidence.Tallies, want.Seconds)), votes.Gap == nil && evidence.Watermark >= question.Until
	}
	c.eventually("the open totals have the prompt room", func() bool {
		relays, passed := ask()
		if passed {
			t.Fatal("the watermark has passed a room that owes reports")
		}
		return relays == 1
	})
	var all []batch
	for i := range owing {
		all = append(all, batch{i, slow.reports(i, 0, callSeconds)})
	}
	c.post(owing, all)
	c.eventually("the watermark passes", func() bool {
		relays, passed := ask()
		if passed && relays != 2 {
			t.Fatalf("the final totals have %d relays, want 2", relays)
		}
		return passed
	})
}
