package shard_test

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// oneViewer is a shard with one session, whose gateways live and die as a test says.
type oneViewer struct {
	*rig
	at     command.Address
	joined int64
	next   int
	// up has the ids of the gateways that send heartbeats, by name.
	up   map[string]uint64
	runs uint64
}

// newOneViewer has the viewer join when the shard has run for some time. Gateways a, b and c are up.
func newOneViewer(t *testing.T, allowance, age int64) *oneViewer {
	v := &oneViewer{rig: newRig(1, 8192, start, allowance, 1<<40), up: map[string]uint64{}}
	t.Cleanup(v.close)
	v.runTo(v.now + age)
	v.joined = v.now
	v.at = v.register("room", report.Session{ID: "s", Participant: "u-1", JoinedAt: v.joined})
	for _, name := range []string{"a", "b", "c"} {
		v.boot(name)
	}
	return v
}

func (v *oneViewer) boot(name string) {
	v.runs++
	v.up[name] = watermark.GatewayID(name, 2*v.runs)
}

func (v *oneViewer) wait(seconds int) {
	for range seconds {
		for _, id := range v.up {
			v.shards[0].do(command.KindHeartbeat, &command.Heartbeat{Gateway: id})
		}
		v.runTo(v.now + 1000)
	}
}

// deliver sends up to so many of the reports that have been made.
func (v *oneViewer) deliver(gateway string, most int) {
	for until := min(v.next+most, int((v.now-v.joined)/1000)); v.next < until; v.next++ {
		v.shards[0].apply(append(command.NewDelivery(nil, v.up[gateway]), reports(v.at, spoken(v.joined, v.next, false, 0))...))
	}
}

// lateAfterBacklog delivers all that is left, and returns how many reports have been late.
func (v *oneViewer) lateAfterBacklog(gateway string) int {
	v.deliver(gateway, 1000)
	return must(v.shards[0].Ask(command.LaneName{Room: "room"}, &scan.Question{Late: new(clock.Always)})).Late
}

func (r *rig) setAllowance(allowance int64) {
	for _, s := range r.shards {
		settings := s.Settings()
		settings.MapVersion, settings.Lateness = settings.MapVersion+1, allowance
		s.do(command.KindSettings, &settings)
	}
}

func TestAClientThatMovesKeepsItsAllowanceBeforeTheShardHasRunForOne(t *testing.T) {
	raised := newOneViewer(t, 1000, 100_000)
	raised.setAllowance(40_000)
	for name, v := range map[string]*oneViewer{"in a new shard": newOneViewer(t, 40_000, 0), "after a raise": raised} {
		v.wait(2)
		v.deliver("a", 2)
		delete(v.up, "a")
		v.wait(30)
		v.deliver("b", 1)
		v.wait(28)
		if late := v.lateAfterBacklog("b"); late > 0 {
			t.Errorf("%s, %d reports are late after 31 s of an allowance of 40", name, late)
		}
	}
}

func (v *oneViewer) connect(gateway string) {
	v.shards[0].apply(command.AppendPart(append(command.NewDelivery(nil, v.up[gateway]), command.NewReports(nil)...), &command.Part{Address: v.at}))
}

func TestASessionThatWasRegisteredAheadGoesByTheGatewayThatItConnectsTo(t *testing.T) {
	v := newOneViewer(t, 20_000, 60_000)
	v.joined = v.now + 35_000
	v.at = v.register("room", report.Session{ID: "ahead", Participant: "u-2", JoinedAt: v.joined})
	v.wait(35)
	v.connect("a")
	v.wait(3)
	delete(v.up, "a")
	v.wait(45)
	if late := v.lateAfterBacklog("b"); late > 0 {
		t.Errorf("%d reports that a cut held up are late", late)
	}
}

func TestAStragglerKeepsItsMarginUntilItDelivers(t *testing.T) {
	for name, showUp := range map[string]func(v *oneViewer){
		"connects": func(v *oneViewer) { v.connect("a") },
		"is refused": func(v *oneViewer) {
			v.shards[0].do(command.KindHeartbeat, &command.Heartbeat{Gateway: v.up["b"], Condition: watermark.RefusingByName, Waiting: []command.Address{v.at}})
		},
		"gets a new token": func(v *oneViewer) {
			v.register("room", report.Session{ID: "s", Participant: "u-1", JoinedAt: v.joined})
		},
	} {
		v := newOneViewer(t, 120_000, 200_000)
		v.wait(5)
		v.deliver("a", 5)
		v.wait(125)
		showUp(v)
		v.wait(2)
		if late := v.lateAfterBacklog("a"); late > 0 {
			t.Errorf("%d reports are late if it first %s", late, name)
		}
	}
}

func TestARaisedAllowanceClosesNothingEarly(t *testing.T) {
	for _, stood := range []int{0, 15} {
		v := newOneViewer(t, 20_000, 60_000)
		v.wait(5)
		v.deliver("a", 5)
		hung := v.up["a"]
		delete(v.up, "a")
		v.wait(stood)
		v.up["a"] = hung
		v.wait(17)
		v.setAllowance(180_000)
		v.deliver("a", 1)
		v.wait(1)
		if late := v.lateAfterBacklog("a"); late > 0 {
			t.Errorf("with a gateway that hung for %d s, %d reports within both allowances are late", stood, late)
		}
	}
}

func TestABriefRestartLetsNoAllowanceRunThroughTheOutage(t *testing.T) {
	for _, downFirst := range []int{1, 10} {
		v := newOneViewer(t, 20_000, 60_000)
		v.wait(5)
		v.deliver("a", 5)
		delete(v.up, "a")
		v.wait(downFirst)
		v.boot("a")
		v.wait(3)
		delete(v.up, "a")
		v.wait(90)
		if late := v.lateAfterBacklog("b"); late > 0 {
			t.Errorf("after a restart %d s into the outage, %d reports are late", downFirst, late)
		}
	}
}

func TestARestartThatLastsEndsTheWaitForACrashedClient(t *testing.T) {
	v := newOneViewer(t, 20_000, 60_000)
	v.wait(5)
	v.deliver("a", 5)
	delete(v.up, "a")
	v.wait(5)
	idle, seconds := &command.Heartbeat{Gateway: watermark.GatewayID("a", 100), Condition: watermark.Leaving}, 0
	for ; v.shards[0].do(command.KindHeartbeat, idle).KeepBeating && seconds < 300; seconds++ {
		v.wait(1)
	}
	if behind := v.now - v.watermarkOf("room"); seconds < 20 || seconds > 30 || behind > 25_000 {
		t.Errorf("the idle gateway was asked for heartbeats for %d s, and the watermark is then %d ms behind", seconds, behind)
	}
}

// A verdict reads 30 s past its span, and must be final 5 minutes after that span.
func TestAReportGetsOneLapseHoweverManyOfItsGatewaysDie(t *testing.T) {
	for _, waitsAtEach := range []int{20, 60, 100} {
		v := newOneViewer(t, 120_000, 140_000)
		v.boot("d")
		v.wait(5)
		v.deliver("a", 4)
		for _, gateway := range []string{"a", "b", "c"} {
			v.deliver(gateway, 1)
			delete(v.up, gateway)
			v.wait(waitsAtEach)
		}
		for range 300 {
			if wait := v.now - v.watermarkOf("room") + 30_000; wait > 300_000 {
				t.Fatalf("with %d s at each gateway, a verdict has waited for %d ms", waitsAtEach, wait)
			}
			v.wait(1)
		}
	}
}

func TestASessionThatOwesNothingHoldsNoRoomByOpeningALane(t *testing.T) {
	for name, stay := range map[string]report.Session{
		"it joins in an hour": {JoinedAt: start + 3_600_000},
		"it left yesterday":   {JoinedAt: start - 86_400_000, LeftAt: start - 86_400_000},
	} {
		r := newRig(2, 1, start, 120_000, 1<<40)
		opened := r.now
		at := r.register("room", report.Session{ID: "live", Participant: "u-1", JoinedAt: opened})
		for seq := range 60 {
			r.runTo(opened + int64(seq+1)*1000)
			r.send(at, spoken(opened, seq, false, 0))
			if seq == 20 {
				stay.ID, stay.Participant = "other", "u-2"
				r.register("room", stay)
			}
		}
		answer := must(rigRoom{r, "room"}.Ask(t.Context(), &scan.Question{Late: new(clock.Always)}))
		if behind := r.now - answer.Watermark; must(r.room("room")).Lanes != 2 || behind > watermark.Lag {
			t.Errorf("%s: the room has no second lane, or its watermark is %d ms behind", name, behind)
		}
		r.close()
	}
}

// That release let every new lane stand still, and so acknowledged the viewer's registration as timely.
func TestALaneInAnEarlierReleasesLogStandsStillAsItDidThen(t *testing.T) {
	r := newRigAt(5, 1, 2, start, 120_000, 1<<40)
	defer r.close()
	r.meet("room", "", 20, "u-0", "u-1")
	r.register("room", report.Session{ID: "ahead", Participant: "u-2", JoinedAt: r.now + 3_600_000})
	r.runTo(r.now + 30_000)
	r.register("room", report.Session{ID: "viewer", Participant: "u-3", JoinedAt: r.now - 20_000})
	if late := must(rigRoom{r, "room"}.Ask(t.Context(), &scan.Question{Late: new(clock.Always)})).Late; late > 0 {
		t.Errorf("the replay has made %d sessions late", late)
	}
}

func TestNothingIsLateInAYoungShardWithCrashLoopsAndRaises(t *testing.T) {
	eachSeed(t, modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		m, dice := newModelOfAge(0, seed, allowance, crashLoop, crashLoop, death, stop, cutOff, overload), rand.New(rand.NewPCG(seed, 4))
		m.run(t, func(marks) {
			if dice.IntN(400) == 0 {
				allowance *= 3
				m.setAllowance(allowance)
			}
		})
	})
}

func TestVerdictsAreFinalInTimeInAYoungShardWithCrashLoops(t *testing.T) {
	eachSeed(t, []int64{120_000}, func(t *testing.T, seed uint64, allowance int64) {
		m := newModelOfAge(0, seed, allowance, crashLoop, death, cutOff)
		m.run(t, func(now marks) {
			for i, mark := range now {
				if wait := m.now - mark + 30_000; mark != 0 && wait > 300_000 {
					t.Fatalf("after %d ms, a verdict on watermark %d has waited for %d ms", m.now-m.opened, i, wait)
				}
			}
		})
	})
}
