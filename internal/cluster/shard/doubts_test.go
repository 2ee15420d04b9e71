package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
)

// afterSilence runs one client, whose own gateway serves throughout, and who gets no report through for a time. Some other
// gateways hang from the end of its allowance on. It returns how many of its reports are late, and how far behind its room's watermark fell.
func afterSilence(allowance, silence int64, hung int) (late int, behind int64) {
	m := newModel(0, allowance)
	defer m.close()
	c := m.clients[0]
	silent := clock.Span{From: c.session.JoinedAt + 20_000, To: c.session.JoinedAt + 20_000 + silence}
	m.clients, c.stalls, c.ends = m.clients[:1], []clock.Span{silent}, silent.To+10_000
	for m.now <= c.ends {
		m.step()
		if m.now == silent.From+allowance-ownMargin {
			for _, g := range m.gateways[:hung] {
				g.fault, g.since, g.until = hang, m.now, silent.To
			}
		}
		if silent.Contains(m.now) {
			behind = max(behind, m.now-m.watermarkOf(c.room))
		}
	}
	return must(m.shards[0].Ask(command.LaneName{Room: c.room}, &scan.Question{Late: new(clock.Always)})).Late, behind
}

// meetsHungGateways has a client come back at the very end of its allowance. It waits 10 s for each gateway that hangs, and backs off for a second.
func meetsHungGateways(t *testing.T, allowance int64, hung int) {
	t.Helper()
	if late, _ := afterSilence(allowance, allowance+11_000*int64(hung), hung); late > 0 {
		t.Errorf("%d reports are late", late)
	}
}

func TestAStragglerThatGivesUpOnAHungGatewayIsNotLate(t *testing.T) {
	// The usual margin covers that, even if no node has noticed the hang.
	if late, _ := afterSilence(120_000, 131_000, 0); late > 0 {
		t.Errorf("%d reports are late", late)
	}
}

func TestAStragglerThatMeetsTwoHungGatewaysIsNotLate(t *testing.T) {
	meetsHungGateways(t, 120_000, 2)
	meetsHungGateways(t, 120_000, 3)
}

func TestAStragglerWithAShortAllowanceThatMeetsAHungGatewayIsNotLate(t *testing.T) {
	meetsHungGateways(t, 20_000, 1)
	meetsHungGateways(t, 8000, 3)
}

func TestAStragglerWithATinyAllowanceThatMeetsAHungGatewayIsNotLate(t *testing.T) {
	meetsHungGateways(t, 4250, 1)
	meetsHungGateways(t, 4250, 2)
}

func TestGatewaysThatHaveLongHungWidenTheMarginOfAnyAllowance(t *testing.T) {
	for _, allowance := range []int64{1000, 3000} {
		v := newOneViewer(t, allowance, 60_000)
		v.shards[0].do(command.KindDoubts, &watermark.Doubts{Hung: 2})
		for range 30 {
			v.wait(1)
			v.deliver("a", 1)
		}
		v.wait(22)
		if late := v.lateAfterBacklog("a"); late > 0 {
			t.Errorf("under an allowance of %d ms, %d reports are late", allowance, late)
		}
	}
}

func TestAStragglerKeepsWhatHungGatewaysCostItWhileItDeliversItsBacklog(t *testing.T) {
	v := newOneViewer(t, 30_000, 60_000)
	v.wait(5)
	v.deliver("a", 5)
	v.shards[0].do(command.KindDoubts, &watermark.Doubts{Hung: 1})
	v.wait(37)
	for range 3 {
		v.deliver("a", 1)
		v.wait(1)
	}
	if late := v.lateAfterBacklog("a"); late > 0 {
		t.Errorf("%d reports are late", late)
	}
}

// The count falls, as the hangs have ended or a new leader has yet to knock.
func TestTheMarginOutlastsTheHangsForAClientThatIsStillOnItsWay(t *testing.T) {
	v := newOneViewer(t, 20_000, 60_000)
	v.wait(5)
	v.deliver("a", 5)
	v.shards[0].do(command.KindDoubts, &watermark.Doubts{Hung: 2})
	v.wait(21)
	v.shards[0].do(command.KindDoubts, &watermark.Doubts{})
	v.sealAndRestart(v.shards[0])
	v.wait(21)
	if late := v.lateAfterBacklog("a"); late > 0 {
		t.Errorf("%d reports are late", late)
	}
	v.wait(40)
	if behind := v.now - v.watermarkOf("room"); behind != 25_000 {
		t.Errorf("long after the hangs, a silent session holds its room for %d ms", behind)
	}
}

func TestHungGatewaysAddOnlyWhatAClientCanLoseAtThem(t *testing.T) {
	for hung, margin := range []int64{12_000, 12_000, 24_000, 36_000} {
		if _, behind := afterSilence(120_000, 200_000, hung); behind != 120_000+margin {
			t.Errorf("with %d hung, a silent session holds its room for %d ms", hung, behind)
		}
	}
}

// A client has crashed, and those who are left speak once a minute. So the cluster is hushed for 49 s of each.
func TestAHushThatComesAgainAndAgainAddsOneLapse(t *testing.T) {
	const allowance = 120_000
	m := newModel(0, allowance)
	defer m.close()
	c := m.clients[0]
	m.clients, c.crashes, c.ends = m.clients[:1], true, c.session.JoinedAt+20_000
	var behind int64
	for m.now < c.ends+600_000 {
		if m.now >= c.ends && (m.now-c.ends)%60_000 == 0 {
			m.hushed = clock.Span{From: m.now + 9000, To: m.now + 60_000}
		}
		m.step()
		if m.now >= c.ends {
			behind = max(behind, m.now-m.watermarkOf(c.room))
		}
	}
	relays := m.now - m.marks()[modelRooms]
	if longest := watermark.LongestHold(allowance); behind != longest || relays > longest+2000 {
		t.Errorf("the room fell %d ms behind and the relays are %d, want %d", behind, relays, longest)
	}
}
