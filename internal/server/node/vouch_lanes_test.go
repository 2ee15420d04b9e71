package node_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// rollback is five nodes, of which a vouch takes one shard back to when one of its copies stopped. The first two of c.nodes never stop.
type rollback struct {
	*cluster
	shard uint32
	// lost lists the shards that have the same three nodes.
	lost    []uint32
	batcher *ingest.Batcher
	// guests has those who are in each room by now.
	guests map[string][]*guest
}

// The nodes of the shard.
const emptiedNode, absentNode, laggingNode = 2, 3, 4

type guest struct {
	session report.Session
	at      command.Address
	// saved has the seqs that must be in the recording.
	saved []int
}

func planRollback(t *testing.T) *rollback {
	c := plan(t, 5, node.Config{LaneSize: 2})
	for i := range c.configs { // Logs that cannot be read back leave only the list's hashes to repeat.
		collected := must(os.Create(c.auditLogs[i]))
		t.Cleanup(func() { _ = collected.Close() })
		c.configs[i].Audit = audit.New(collected)
	}
	check(t, c.found("", nil))
	r := &rollback{cluster: c, shard: 2, guests: map[string][]*guest{}}
	m, _ := c.nodes[0].Route.Map()
	holds := func(shard uint32, i int) bool {
		return slices.ContainsFunc(m.Shards[shard].Members, func(id placement.ReplicaID) bool { return m.Node(id.Node()).Addr == c.configs[i].Address })
	}
	for i, place := 4, 4; i >= 0; i-- {
		if holds(r.shard, i) {
			c.configs[i], c.configs[place], c.nodes[i], c.nodes[place] = c.configs[place], c.configs[i], c.nodes[place], c.nodes[i]
			place--
		}
	}
	for id := range uint32(len(m.Shards)) {
		if holds(id, emptiedNode) && holds(id, absentNode) && holds(id, laggingNode) {
			r.lost = append(r.lost, id)
		}
	}
	r.batcher = c.batcher(0)
	t.Cleanup(r.batcher.Close)
	return r
}

// roomOn returns an id that begins with a word, and has its home on a shard.
func roomOn(shard uint32, word string) (id string) {
	for i := 0; id == "" || placement.FoundingShard(id, 4) != shard; i++ {
		id = fmt.Sprint(word, "-", i)
	}
	return id
}

// join adds people to a room, who each send a first report.
func (r *rollback) join(room, meeting string, people int) {
	var joined []*guest
	for range people {
		id := fmt.Sprint(meeting, "-", len(r.guests[room])+len(joined))
		joined = append(joined, &guest{session: report.Session{ID: id, Participant: room + id, Name: "Name " + meeting, JoinedAt: time.Now().UnixMilli()}})
	}
	r.renew(room, joined...)
	r.guests[room] = append(r.guests[room], joined...)
	r.report(room, 0, joined...)
}

func (r *rollback) renew(room string, guests ...*guest) {
	var sessions []report.Session
	for _, g := range guests {
		sessions = append(sessions, g.session)
	}
	check(r.t, r.asTold(func() error {
		addresses, err := r.nodes[0].Router.Registrar.Register(r.ctx, room, sessions)
		for i := 0; err == nil && i < len(guests); i++ {
			guests[i].at = addresses[i]
		}
		return err
	}))
}

// report has each guest send one report. One whose lane was on a lost shard may have to renew their token, as a client does after a 401.
func (r *rollback) report(room string, seq int, guests ...*guest) {
	save := func(g *guest) error {
		return r.asTold(func() error {
			_, _, err := ingesttest.Save(r.ctx, r.batcher, g.at, call{relay: "fra-1", opened: g.session.JoinedAt}.reports(1, seq, seq+1))
			return err
		})
	}
	outcomes := make([]error, len(guests))
	var saving errgroup.Group
	for i, g := range guests {
		saving.Go(func() error { outcomes[i] = save(g); return nil })
	}
	check(r.t, saving.Wait())
	for i, g := range guests {
		if apierr.Is(outcomes[i], apierr.Unauthorized) && slices.Contains(r.lost, g.at.Shard) {
			r.renew(room, g)
			outcomes[i] = save(g)
		}
		if outcomes[i] != nil {
			r.t.Fatalf("%s of room %s cannot report: %v", g.session.ID, room, outcomes[i])
		}
		g.saved = append(g.saved, seq)
	}
}

func (r *rollback) eraseRoom(room string) (erased []*guest) {
	check(r.t, r.eraseAsOperator(room, ""))
	erased, r.guests[room] = r.guests[room], nil
	time.Sleep(2 * time.Millisecond) // so that the next to join is later than the erasure
	return erased
}

// vouch loses the two copies that are up to date, and does what status says until the shard serves.
func (r *rollback) vouch() {
	check(r.t, r.nodes[emptiedNode].Close())
	check(r.t, r.nodes[absentNode].Close())
	r.nodes[absentNode] = nil
	check(r.t, os.RemoveAll(r.configs[emptiedNode].Dir))
	for _, i := range []int{laggingNode, emptiedNode} {
		r.nodes[i] = must(node.Start(r.ctx, r.configs[i]))
	}
	r.eventually("every shard serves", func() bool {
		ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
		defer cancel()
		for _, i := range []int{0, 1, emptiedNode, laggingNode} {
			if r.nodes[i].Ready() != nil {
				_, _ = r.nodes[0].Route.AcceptLoss(ctx, r.configs[i].Address, r.configs[absentNode].Address)
			}
		}
		if status, err := r.nodes[0].Route.Status(ctx); err == nil && strings.Contains(fmt.Sprint(status.Nodes), "erase repeat") {
			_ = r.nodes[0].Eraser.SettleVouches(r.ctx, must(erasure.ReadStatements(r.auditLogs))) // status asks again if that fails
		}
		ctx, cancel = context.WithTimeout(r.ctx, 300*time.Millisecond)
		defer cancel()
		_, err := r.nodes[0].Router.Stays(ctx, &scan.StaysQuestion{Participant: "nobody", Span: clock.Always, Limit: 1})
		return err == nil
	})
	for _, guests := range r.guests {
		for _, g := range guests {
			if slices.Contains(r.lost, g.at.Shard) {
				g.saved = nil
			}
		}
	}
}

// expectRecorded wants each guest and each saved report once, and nobody else.
func (r *rollback) expectRecorded(room string) {
	text := r.text(room)
	if got := strings.Count(text, `"type":"session"`); got != len(r.guests[room]) {
		r.t.Errorf("room %s has %d sessions, and not %d", room, got, len(r.guests[room]))
	}
	for _, g := range r.guests[room] {
		for _, seq := range g.saved {
			if got := strings.Count(text, fmt.Sprintf(`"session":%q,"seq":%d,`, g.session.ID, seq)); got != 1 {
				r.t.Errorf("room %s has report %d of %s %d times", room, seq, g.session.ID, got)
			}
		}
	}
}

func TestAVouchThatTakesOneShardBackLeavesTheShardsAgreed(t *testing.T) {
	t.Parallel()
	r := planRollback(t)
	grown, made, reused, remade := roomOn(r.shard, "grown"), roomOn(r.shard, "made"), roomOn(r.shard, "reused"), roomOn(r.shard, "remade")
	gone, elsewhere := roomOn(r.shard, "gone"), roomOn(r.shard-1, "elsewhere")
	// With another node down, all this is certain to be on the one that will lag.
	check(t, r.nodes[absentNode].Close())
	r.join(grown, "kept", 3)
	r.join(reused, "erased", 7)
	r.join(elsewhere, "erased", 7)
	r.nodes[absentNode] = must(node.Start(r.ctx, r.configs[absentNode]))
	r.eventually("the node is back", func() bool { return r.nodes[absentNode].Ready() == nil })
	check(t, r.nodes[laggingNode].Close())

	r.join(gone, "erased", 7) // first, so that its home's id is the next to be given out
	r.join(remade, "erased", 7)
	erased := map[string][]*guest{}
	for _, room := range []string{gone, remade, reused, elsewhere} {
		erased[room] = r.eraseRoom(room)
	}
	r.join(made, "unnamed", 1) // in the home lane, before there is another
	check(t, r.eraseAsOperator(made, r.guests[made][0].session.Participant))
	time.Sleep(2 * time.Millisecond)
	for _, room := range []string{grown, made, remade, reused, elsewhere} {
		r.join(room, "kept", 9)
	}
	cookie := roomOn(r.shard, command.SignInMark)
	check(t, r.asTold(func() error { return r.nodes[0].Router.SignOut(r.ctx, cookie, time.Now().Add(time.Hour)) }))

	r.vouch()
	if ended, err := r.nodes[0].Router.SignedOut(r.ctx, cookie); !ended {
		t.Errorf("the sign-out is undone: %v", err)
	}
	for _, room := range []string{gone, grown, made, remade, reused, elsewhere} {
		r.join(room, "new", 5)
		r.report(room, 1, r.guests[room]...)
		r.expectRecorded(room)
		// The backend renews all tokens, in another order. It also repeats the erased sessions.
		slices.Reverse(r.guests[room])
		r.renew(room, slices.Concat(r.guests[room], erased[room])...)
		r.report(room, 1, r.guests[room]...)
		r.expectRecorded(room)
		r.expectWithout(room, "Name unnamed")
		for _, g := range erased[room] {
			if stays := must(r.nodes[0].Router.Stays(r.ctx, &scan.StaysQuestion{Participant: g.session.Participant, Span: clock.Always, Limit: 1})); len(stays.List) > 0 {
				t.Errorf("an erased session is served: %+v", stays.List[0])
			}
		}
	}
}

func TestASessionThatARestoreHasLostGoesOnWithANewToken(t *testing.T) {
	t.Parallel()
	source := &rollback{cluster: start(t, 1, node.Config{LaneSize: 2}), guests: map[string][]*guest{}}
	source.batcher = source.cluster.batcher(0)
	defer source.batcher.Close()
	old, later, erased := roomOn(1, "old"), roomOn(1, "later"), roomOn(1, "erased")
	source.join(old, "kept", 1)
	source.join(erased, "erased", 1)
	path := source.backupFile()
	source.join(old, "lost", 4)
	source.join(later, "lost", 3)
	token := source.eraseRoom(erased)[0].at

	r := &rollback{cluster: source.restored(path, node.Config{}), lost: []uint32{0, 1, 2, 3}, guests: source.guests}
	r.batcher = r.cluster.batcher(0)
	defer r.batcher.Close()
	// A lane that takes the next id and is erased must not make a lost one look erased.
	r.join(erased, "next", 1)
	r.eraseRoom(erased)
	for _, room := range []string{old, later} {
		for _, g := range r.guests[room] {
			g.saved = nil
		}
		r.report(room, 1, r.guests[room]...)
		r.expectRecorded(room)
	}
	ofAddedShard := command.Address{Shard: 4, Lane: 1, Check: 1}
	for at, want := range map[command.Address]apierr.Code{token: apierr.UnknownRoom, ofAddedShard: apierr.Unauthorized} {
		if _, _, err := ingesttest.Save(r.ctx, r.batcher, at, call{opened: time.Now().UnixMilli()}.reports(1, 1, 2)); !apierr.Is(err, want) {
			t.Errorf("the token %+v gets %v, and not %s", at, err, want)
		}
	}
}
