package shard_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

// The wide model has three young shards, and a fourth is added on the way. Each room has two lanes, and so two shards.
// Its gateways say goodbye to a shard that they have no client of, and its faults can strike one link or one shard.

const (
	mostModelShards = 4
	// addedAfter, in ms, is when the last shard is added. It gets the last room, whose clients come later.
	addedAfter = 200_000
)

// wideParts is the state of a model that only several shards need.
type wideParts struct {
	founding int
	// leaderless and deaf are the latest such fault of each shard.
	leaderless, deaf [mostModelShards]clock.Span
	hushed           clock.Span
	// addedRoom is the room of the added shard, if there is to be one.
	addedRoom string
}

func newWideModel(seed uint64, allowance int64, kinds ...fault) *model {
	m := newModelOn(newRig(mostModelShards-1, 2, start, allowance, 1<<40), 0, seed, allowance, kinds...)
	m.addedRoom = fmt.Sprint(modelRooms - 1)
	m.clients = slices.DeleteFunc(m.clients, func(c *modelClient) bool {
		return c.room == m.addedRoom && c.session.JoinedAt <= m.opened+addedAfter
	})
	return m
}

// runWide is run, and adds the last shard when it is due.
func (m *model) runWide(t *testing.T, visit func(marks)) {
	t.Helper()
	m.run(t, func(now marks) {
		visit(now)
		if m.now == m.opened+addedAfter {
			added, takeRooms := m.addShard(1 << 40)
			takeRooms()
			m.setAllowance(m.allowance)
			m.tick(added)
			added.do(command.KindReview, &command.Review{Lease: clock.Always.To, Start: modelRelays})
		}
	})
}

// rigOf returns the shards among which a room's lanes are placed.
func (m *model) rigOf(room string) *rig {
	shards := m.shards[:m.founding]
	if room == m.addedRoom && len(m.shards) > m.founding {
		shards = m.shards[m.founding:]
	}
	return &rig{shards: shards, now: m.now, laneSize: m.laneSize, asksAll: true}
}

func (m *model) askRoom(room int, q *scan.Question) (*scan.Answer, error) {
	id := fmt.Sprint(room)
	return rigRoom{m.rigOf(id), id}.Ask(context.Background(), q)
}

func (m *model) votes(want relayvote.Want) relayvote.Evidence {
	all := relayvote.Evidence{Watermark: clock.Always.To}
	for _, s := range m.shards {
		all.Merge(new(votesOf(s, want)))
	}
	return all
}

// marks returns the watermarks as a ticket finds them: the least of all lanes, or of all shards.
func (m *model) marks() (all marks) {
	if m.founding == 1 {
		return marksOf(m.shards[0])
	}
	for room := range modelRooms {
		if answer, err := m.askRoom(room, new(scan.Question)); err == nil {
			all[room] = answer.Watermark
		}
	}
	for i, relay := range modelRelays {
		all[modelRooms+i] = m.votes(relayvote.Want{Relay: relay}).Watermark
	}
	return all
}

func (g *modelGateway) linked(shard uint32) bool {
	return g.heard() || g.fault == brokenLink && g.lost != shard
}

func (m *model) takesWrites(shard uint32) bool {
	return !m.leaderless[shard].Contains(m.now) && !m.deaf[shard].Contains(m.now)
}

func (m *model) allTakeWrites(room string) bool {
	return !slices.ContainsFunc(m.rigOf(room).shards, func(s *rigShard) bool { return !m.takesWrites(s.id) })
}

func (m *model) someDeaf(room string) bool {
	return slices.ContainsFunc(m.rigOf(room).shards, func(s *rigShard) bool { return m.deaf[s.id].Contains(m.now) })
}

func (m *model) reaches(g *modelGateway, shard uint32) bool {
	return g.linked(shard) && m.takesWrites(shard)
}

// idles reports whether a gateway has had no client of a shard for two minutes. With one shard, it is taken to have others all along.
func (m *model) idles(g *modelGateway, shard uint32) bool {
	connected := func(c *modelClient) bool {
		return c.gateway == g && c.process == g.id && c.at.Shard == shard && m.now <= c.ends
	}
	return m.founding > 1 && m.now-g.queues[shard].usedAt >= 120_000 && !slices.ContainsFunc(m.clients, connected)
}

// hung returns how many gateways the nodes take to hang. They find out within 4 s.
func (m *model) hung() (count int) {
	for _, g := range m.gateways {
		if g.fault == hang && m.now-g.since >= 4000 {
			count++
		}
	}
	return count
}

func (m *model) strikeWidely(kind fault, until int64) {
	begin := func(latest *clock.Span, longest int64) {
		if !latest.Contains(m.now) {
			*latest = clock.Span{From: m.now, To: m.now + 1000 + (until-m.now)%longest}
		}
	}
	switch shard := m.faults.IntN(len(m.shards)); kind {
	case leaderless:
		begin(&m.leaderless[shard], 150_000)
	case deaf:
		begin(&m.deaf[shard], 150_000)
	case hush:
		begin(&m.hushed, 60_000)
	default:
		for _, c := range m.clients {
			if c.stuck == 0 {
				c.process = 0
			}
		}
	}
}

// wideSeeds is few in a short run, which has the race detector. The model has one goroutine, so that finds little in it.
func wideSeeds() uint64 {
	if testing.Short() {
		return 1
	}
	return *modelSeeds
}

func TestNothingThatTheServiceHeldUpIsLateOnSeveralShards(t *testing.T) {
	t.Parallel()
	for name, kinds := range map[string][]fault{
		"gateways": {death, stop, cutOff, overload, refusal, crashLoop, brokenLink, shuffle},
		"shards":   {leaderless, deaf, death, crashLoop, brokenLink, shuffle, allDown},
		"doubts":   {hang, hang, hush, stop, shuffle},
	} {
		t.Run(name, func(t *testing.T) {
			rescued := 0
			eachOfSeeds(t, wideSeeds(), modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
				m := newWideModel(seed, allowance, kinds...)
				m.runWide(t, func(marks) {})
				rescued += m.rescued
			})
			if rescued == 0 {
				t.Error("no report was held up for over the allowance, so the test shows nothing")
			}
		})
	}
}

func TestVerdictsAreFinalInTimeOnSeveralShards(t *testing.T) {
	t.Parallel()
	eachOfSeeds(t, wideSeeds(), []int64{120_000}, func(t *testing.T, seed uint64, allowance int64) {
		m := newWideModel(seed, allowance, death, stop, cutOff, crashLoop, brokenLink, hang, hush, shuffle)
		m.runWide(t, func(now marks) {
			for i, mark := range now {
				limit := int64(300_000)
				if i == 0 && m.hushed.To < m.now-15_000 {
					limit = 45_000
				}
				if wait := m.now - mark + 30_000; mark != 0 && wait > limit {
					t.Fatalf("after %d ms, a verdict on watermark %d has waited for %d ms", m.now-m.opened, i, wait)
				}
			}
		})
	})
}
