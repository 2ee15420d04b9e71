package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// smallPanelFrom has a room set its panel apart from its 40th session on.
const smallPanelFrom = 160

// webcast returns the sessions of a call, of which every fourth has an id that is picked.
func webcast(m call) []report.Session {
	sessions := m.sessions()
	for i := range sessions {
		for n := 0; panel.Has(sessions[i].ID, report.Viewer) != (i%4 == 3); n++ {
			sessions[i].ID = fmt.Sprint("s-", i, "-", n)
		}
	}
	return sessions
}

// holdWebcast registers the sessions through a router, and saves all their reports.
func (c *cluster) holdWebcast(router *fanout.Router, m call, sessions []report.Session) []command.Address {
	addresses := must(router.Registrar.Register(c.ctx, m.id, sessions))
	var all []batch
	for i := range addresses {
		all = append(all, batch{i, m.reports(i, 0, callSeconds)})
	}
	c.post(addresses, all)
	return addresses
}

// checkPanelFinals holds the finals of a viewer of each kind of lane against diagnose on the room's export.
func (c *cluster) checkPanelFinals(m call) {
	c.t.Helper()
	exported := offline.New(offline.Options{PanelFrom: smallPanelFrom})
	check(c.t, exported.Load(c.ctx, "export", must(c.recording(m.id, m.span().Widen(200_000, 200_000)))))
	for _, who := range []string{"u-1", "u-3", "u-102", "u-103", "u-199"} {
		var got *verdict.Verdict
		c.eventually("the verdict is final", func() (done bool) {
			var err error
			got, err = c.service(0).Verdict(c.ctx, m.id, who, m.span(), query.Options{AllWitnesses: true})
			if !apierr.Is(err, apierr.Overloaded) && !apierr.Is(err, apierr.Unavailable) {
				check(c.t, err)
			}
			return err == nil && got.Status != verdict.Provisional
		})
		want := must(exported.Service().Verdict(c.ctx, m.id, who, m.span(), query.Options{AllWitnesses: true}))
		if got.Panel == 0 || got.Culprit != "u-0" || got.Digest != want.Digest || got.Coverage != want.Coverage || !slices.Equal(got.Witnesses, want.Witnesses) {
			c.t.Errorf("room %s says\n%+v\nand diagnose\n%+v", m.id, got, want)
		}
	}
}

func TestARoomWithAPanelHasTheFinalsOfDiagnose(t *testing.T) {
	t.Parallel()
	config := node.Config{LaneSize: 24}
	c := start(t, 3, config)
	c.nodes[0].Router.SmallPanelFrom = smallPanelFrom
	layout, _ := c.nodes[0].Route.Map()
	// No shard sets a panel apart before it has heard the cluster's version.
	check(t, c.nodes[0].Change(c.ctx, placement.Change{Action: placement.Configure, Settings: layout.Settings}))
	placed := call{id: "placed", relay: "fra-1", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 200, hit: true, uplink: true}
	unplaced, promoted := placed, placed
	unplaced.id, unplaced.relay, promoted.id, promoted.relay = "unplaced", "fra-2", "promoted", "fra-3"

	sessions := webcast(placed)
	addresses := c.holdWebcast(c.nodes[0].Router, placed, sessions)
	c.holdWebcast(c.nodes[1].Router, unplaced, sessions)
	// Its sender was registered as a viewer, and lies in a lane that has none of the panel.
	late := slices.Clone(sessions)
	late[0].Role = report.Viewer
	must(c.nodes[0].Router.Registrar.Register(c.ctx, promoted.id, late[1:]))
	c.holdWebcast(c.nodes[0].Router, promoted, late)

	ofPanel := map[command.Address]bool{}
	for i := smallPanelFrom / 4; i < len(sessions); i++ {
		lane, picked := command.Address{Shard: addresses[i].Shard, Lane: addresses[i].Lane}, i%4 == 3
		if was, known := ofPanel[lane]; known && was != picked {
			t.Fatalf("session %d shares a lane with one of the other kind", i)
		}
		ofPanel[lane] = picked
	}
	if first := addresses[smallPanelFrom/4+3]; first.Shard != addresses[0].Shard {
		t.Errorf("the panel's first lane is on shard %d, and the room's home is %d", first.Shard, addresses[0].Shard)
	}
	if again := must(c.nodes[1].Router.Registrar.Register(c.ctx, placed.id, sessions)); !slices.Equal(again, addresses) {
		t.Error("a repeated registration has moved some sessions")
	}
	for _, m := range []call{placed, unplaced, promoted} {
		c.checkPanelFinals(m)
	}

	// A viewer's registration got no further than the home, and is repeated as a speaker's.
	cutOff := report.Session{ID: "cut-off", Participant: "u-cut-off", Role: report.Viewer, JoinedAt: time.Now().UnixMilli()}
	must(c.nodes[0].Route.Propose(c.ctx, addresses[0].Shard, command.Encode(command.KindAssign, &command.Assign{Room: placed.id, Sessions: []report.Session{cutOff}})))
	cutOff.Role = report.Speaker
	must(c.nodes[0].Router.Registrar.Register(c.ctx, placed.id, []report.Session{cutOff}))
	if slices.ContainsFunc(must(c.export(placed.id)), func(line string) bool { return strings.Contains(line, `"speaker"`) }) {
		t.Error("a speaker lies in a lane that questions on the panel leave out")
	}

	check(t, c.erase(placed.id, "u-103", 0))
	check(t, c.erase(unplaced.id, "", 0))
	if lines := must(c.export(placed.id)); slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, `"Guest 103"`) }) {
		t.Error("a name in the panel's lane has outlived its erasure")
	}
	restored := restore(t, c.backupFile(), nil, 3, config)
	restored.nodes[0].Router.SmallPanelFrom = smallPanelFrom
	restored.checkPanelFinals(placed)
	check(t, restored.erase(placed.id, "", 0))
	if _, err := restored.export(placed.id); !apierr.Is(err, apierr.UnknownRoom) {
		t.Errorf("the erased room's export gives %v", err)
	}
}
