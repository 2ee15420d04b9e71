package erasure

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/backup"
)

// rehearse runs a restore on x, y and z beside the cluster, and erases a room there.
// One that is isolated from the cluster takes itself for its replacement.
func (c *cluster) rehearse(isolated bool) {
	lineage := placement.Lineage{Founded: c.now().UnixMilli(), Trial: !isolated}
	if isolated {
		lineage.Inherited = c.m.Origin()
	}
	trial := &cluster{t: c.t, dir: c.dir, table: maps.Clone(c.table), clock: c.clock}
	trial.found(&placement.Map{Cluster: 100, Lineage: lineage}, "x", "y", "z")
	check(c.t, trial.erase("for practice"))
	c.clock = trial.clock
}

func TestARehearsalsLogsDoNotStandForTheClusters(t *testing.T) {
	for _, isolated := range []bool{false, true} {
		c := newCluster(t, "a", "b", "c")
		backups := []*backup.Manifest{c.backUp(), {Taken: c.now()}}
		c.rehearse(isolated)
		check(t, c.erase("first"))
		c.stop("c")
		check(t, c.erase("second"))
		for _, from := range backups {
			c.expectRefused(from, of("c x y z"), "too few")
			if doubt := must(c.read(from, of("a c x y z")...)).Doubt; (doubt != nil) != isolated {
				t.Errorf("with a rehearsal that was isolated (%t), the doubt is %v", isolated, doubt)
			}
			if isolated {
				// These are also the logs of a replacement, beside which the old cluster has come back.
				c.expectOwed(from, of("a c x y z"), "first", "for practice", "second")
				c.expectRefused(from, of("a c x"), "leave its logs out")
			} else {
				c.expectOwed(from, of("a c x y z"), "first", "second")
				c.expectOwed(from, of("a c x"), "first", "second")
			}
		}
	}
}

func TestAnIsolatedRehearsalsErasureIsDoubtedHoweverTheClusterRanOn(t *testing.T) {
	restoreAgain := func(c *cluster) {
		check(c.t, c.erase("real"))
		c.found(&placement.Map{Cluster: 200, Lineage: placement.Lineage{Founded: c.now().UnixMilli(), Inherited: c.m.Origin()}}, "w")
	}
	for name, runOn := range map[string]func(c *cluster){
		"it only took reports": func(c *cluster) {
			c.clock += markEvery.Milliseconds()
			c.catchUp("a")
		},
		"it served an agent": func(c *cluster) {
			check(t, c.running["a"].log.Record(audit.Entry{Time: c.now(), Action: "verdict", Outcome: "ok"}))
			c.catchUp("a")
		},
		"another restore followed": restoreAgain,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c")
			c.start("w")
			from, log := c.backUp(), c.running["a"].log
			c.rehearse(true)
			runOn(c)
			log.Drain(time.Minute)
			if must(c.read(from, of("a b w x y z")...)).Doubt == nil {
				t.Error("the rehearsal's erasure would be repeated")
			}
		})
	}
}

func TestATrialsLogsCountForNothingEvenIfTheClusterLoggedNoMore(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	from := c.backUp()
	c.rehearse(false)
	c.expectRefused(from, of("x y z"), "none of these")
	c.expectRefused(from, of("c x y z"), "too few")
	c.expectOwed(from, of("a c x y z"))
}

func TestAnEarlierRehearsalsLogsDoNotRefuseABackup(t *testing.T) {
	for _, isolated := range []bool{false, true} {
		c := newCluster(t, "a", "b", "c")
		c.rehearse(isolated)
		from := c.backUp()
		c.expectOwed(from, of("a b c x y z"))
		check(t, c.erase("room"))
		c.expectOwed(from, of("a b c x y z"), "room")
	}
}

func TestTheLogsSayWhereTheClusterRanLast(t *testing.T) {
	c := newCluster(t, "a")
	from := c.backUp()
	c.setNodes("b")
	c.start("b")
	c.catchUp("b")
	if owed, err := DecodeOwed(must(c.read(from, "b")).Encode()); err != nil || !slices.Equal(owed.Nodes, of("b")) {
		t.Errorf("a restore is told of the nodes %q", owed.Nodes)
	}
}
