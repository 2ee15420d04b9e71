package node_test

import (
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// registerAround makes the two proposals of Router.Register for a session that gets a further lane, with something between them.
func (c *cluster) registerAround(room string, session report.Session, between func()) {
	route, sessions := c.nodes[0].Route, []report.Session{session}
	now, home := route.TrustedNow(), placement.FoundingShard(room, route.FoundingShards())
	var assigned command.Result
	check(c.t, cborenc.Unmarshal(must(route.Propose(c.ctx, home, command.Encode(command.KindAssign, &command.Assign{Room: room, Sessions: sessions, Now: now}))), &assigned))
	lane := command.LaneName{Room: room, Home: assigned.Room.Home, Number: assigned.Places[0].Number}
	between()
	shard := (home + uint32(lane.Number)) % uint32(route.FoundingShards())
	must(route.Propose(c.ctx, shard, command.Encode(command.KindRegister, &command.Register{Lane: lane, Sessions: sessions, Now: now, Floor: assigned.Room.Watermark})))
}

func annaIn(session string) report.Session {
	return report.Session{ID: session, Participant: "u-1", Name: "Anna Kowalska"}
}

func TestWhatARegistrationAddsToAnErasedRoomIsNotServed(t *testing.T) {
	c := start(t, 1, node.Config{LaneSize: 2})
	router := c.nodes[0].Router
	must(router.Registrar.Register(c.ctx, "7731", []report.Session{{ID: "a", Participant: "u-2"}, {ID: "b", Participant: "u-3"}, {ID: "c", Participant: "u-4"}}))
	c.registerAround("7731", annaIn("d"), func() { check(t, router.Erasures.EraseRoom(c.ctx, "7731")) })

	found := func() []scan.Stay {
		return must(c.service(0).Stays(c.ctx, scan.StaysQuestion{Participant: "u-1", Span: clock.Always})).List
	}
	for _, stay := range found() {
		t.Errorf("the person's sessions show %q in the erased room %q", stay.Member.Name, stay.Room)
	}
	// These are what erase room and erase person do.
	roomErr, nameErr := router.Erasures.EraseRoom(c.ctx, "7731"), router.Erasures.EraseName(c.ctx, "7731", "u-1")
	for _, stay := range found() {
		t.Errorf("erasing the room again gives %v, and the name %v, and %q is still served", roomErr, nameErr, stay.Member.Name)
	}
}

// EraseName first looks for the participant, which makes the lanes that are missing.
// So the registration must pass the home just after that look, and reach its lane after the erasure has.
func TestAnErasedNameDoesNotOpenAFurtherLane(t *testing.T) {
	c := start(t, 1, node.Config{LaneSize: 2})
	router := c.nodes[0].Router
	must(router.Registrar.Register(c.ctx, "7731", []report.Session{annaIn("a"), {ID: "b", Participant: "u-2"}}))
	c.registerAround("7731", annaIn("c"), func() {
		time.Sleep(10 * time.Millisecond)
		route := c.nodes[0].Route
		erase, home := command.Erase{Lane: command.LaneName{Room: "7731"}, Participant: "u-1", Now: route.TrustedNow()}, placement.FoundingShard("7731", route.FoundingShards())
		var found command.Result
		check(t, cborenc.Unmarshal(must(route.Propose(c.ctx, home, command.Encode(command.KindErase, &erase))), &found))
		erase.Lane.Home, erase.Lane.Number = found.Room.Home, 1
		must(route.Propose(c.ctx, (home+1)%uint32(route.FoundingShards()), command.Encode(command.KindErase, &erase)))
	})
	for _, line := range must(c.export("7731")) {
		if strings.Contains(line, "Kowalska") {
			t.Errorf("the export has %s", line)
		}
	}
}

func TestALeftAtBringsBackNoSessionThatWasRegisteredAhead(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	router, anna := c.nodes[0].Router, []report.Session{annaIn("a")}
	anna[0].JoinedAt = time.Now().Add(30 * time.Minute).UnixMilli()
	must(router.Registrar.Register(c.ctx, "7731", anna))
	check(t, router.Erasures.EraseRoom(c.ctx, "7731"))
	anna[0].LeftAt = anna[0].JoinedAt + 1
	must(router.Registrar.Register(c.ctx, "7731", anna))
	if lines, err := c.export("7731"); err == nil {
		t.Errorf("the room was erased, and a left_at brings back: %s", lines)
	}
}
