// A page can hang while a reading is under way. Its counts must still belong to the interval that they are reported in.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { connection, labels, snapshot, transceiver } from "./peer.js";
import { START, World } from "./world.js";

/** A viewer of 50 packets a second. The getStats() that is called at 3 s is followed by a hang, and so are more if given. */
function viewer(t: TestContext, counted: "before" | "after", hangs: number[], awake = true) {
  const world = new World(t);
  const [first = 0] = hangs;
  let asleep = 0;
  const stats = () =>
    snapshot([
      { id: "in", type: "inbound-rtp", mid: "0", packetsReceived: Math.floor((performance.now() - asleep) / 20) },
    ]);
  const getStats = () => {
    const early = stats();
    const ms = performance.now() >= 3000 && hangs.shift();
    if (!ms) return Promise.resolve(early);
    return new Promise((resolve) => {
      // Timers that fell due in the hang run before the answer.
      setTimeout(() => setTimeout(() => resolve(counted === "before" ? early : stats())), ms);
      if (!awake) asleep += ms;
    });
  };
  const session = world.start();
  session.attach(Object.assign(connection([transceiver("0", "audio", "recvonly")]), { getStats }), labels);
  const hang = async () => {
    await world.pass(3000);
    world.clock.jump(first);
  };
  return { world, session, hang };
}

function assertTrue(world: World) {
  let end = START;
  for (const { seq, t, dur = 0, received } of world.reports) {
    const packets = Math.floor((t - START) / 20) - Math.floor((end - START) / 20);
    assert.deepEqual([t - dur, received?.[0]?.packets], [end, packets], `report ${seq}`);
    end = t;
  }
  assert.ok(end >= world.trueTime - 2000);
}

for (const counted of ["before", "after"] as const) {
  for (const hangs of [[600], [2000], [6000], [12_000], [60_000], [12_000, 2000]]) {
    test(`hangs of ${hangs.join(" and ")} ms in getStats(), which counts ${counted} them`, async (t) => {
      const { world, hang } = viewer(t, counted, [...hangs]);
      await hang();
      await world.pass(8000);
      assertTrue(world);
    });
  }

  test(`a sleep in getStats(), which counts ${counted} it, is no hang`, async (t) => {
    const { world, hang } = viewer(t, counted, [12_000], false);
    await hang();
    await world.pass(3000);
    assert.deepEqual(
      world.reports.slice(1, 4).map(({ dur, received }) => [dur, received?.[0]?.packets]),
      [
        [1000, 50],
        [0, undefined],
        [750, 37],
      ],
    );
  });
}

test("a getStats() that is always slow is not asked twice", async (t) => {
  const world = new World(t);
  const getStats = t.mock.fn(() => new Promise((resolve) => setTimeout(() => resolve(snapshot([])), 400)));
  const session = world.start();
  session.attach(Object.assign(connection([]), { getStats }), labels);
  await world.pass(30_000);
  assert.ok(getStats.mock.callCount() <= session.stats.made + 3);
});

test("a page that closes during a reading leaves no time unreported", async (t) => {
  const { world } = viewer(t, "before", [500]);
  await world.pass(3200);
  world.hidePage(false);
  await world.pass(1000);
  assert.deepEqual(
    world.reports.map((report) => report.dur),
    [1000, 1000, 1200],
  );
});

const UNCOUNTED = { track: "track-0", kind: "audio" };

// A report that lacks a track says that the person was not listening to it.
for (const [name, broken] of [
  ["does not answer", () => new Promise(() => undefined)],
  ["fails", () => Promise.reject(new Error("broken"))],
] as const) {
  test(`while getStats() ${name}, tracks are listed with their flags and no counts`, async (t) => {
    const world = new World(t);
    const only = transceiver("0", "audio");
    const stats = () => ["in", "out"].map((id) => ({ id, type: `${id}bound-rtp`, mid: "0", packetsLost: 0 }));
    const peer = Object.assign(connection([only], stats), { connectionState: "connected" });
    world.start().attach(peer, labels);
    await world.pass(1500);
    t.mock.method(peer, "getStats", broken as () => Promise<RTCStatsReport>, { times: 1 });
    only.sender.track = null;
    await world.pass(8000);
    const [, failed, next, whole] = world.reports;
    for (const report of [failed, next]) {
      assert.deepEqual(
        [report?.connection, report?.sent, report?.received],
        ["connected", [{ ...UNCOUNTED, muted: true }], [{ ...UNCOUNTED, from: "u-1" }]],
      );
    }
    assert.equal(whole?.received?.[0]?.lost, 0);
  });
}

test("a page that is closed as it hangs does not say that nothing was playing", async (t) => {
  const { world } = viewer(t, "before", [6000]);
  await world.pass(5500);
  world.hidePage(false);
  await world.pass(1000);
  const { dur, last, received } = world.reports.at(-1) ?? {};
  assert.deepEqual([dur, last, received], [3500, true, [{ ...UNCOUNTED, from: "u-1" }]]);
});

// A process that was stopped answers getStats() before it has taken in the packets that waited for it.
for (const ms of [4000, 12_000]) {
  test(`the packets that waited out a stop of ${ms} ms are counted in it`, async (t) => {
    const world = new World(t);
    const behind = (now: number) => now > 3500 && now < 3500 + ms + 300;
    const packets = () => Math.floor((behind(performance.now()) ? 3500 : performance.now()) / 20);
    const stats = () => [{ id: "in", type: "inbound-rtp", mid: "0", packetsReceived: packets() }];
    world.start().attach(connection([transceiver("0", "audio", "recvonly")], stats), labels);
    await world.pass(3500);
    world.clock.jump(ms);
    await world.pass(4000);
    assertTrue(world);
  });
}

// From 3.5 s the page is blocked for 14 s, and no packet comes in part of that.
for (const [sign, outageMs, stats] of [
  ["the packets before and after it", 9000, () => ({})],
  ["the audio that was made up", 14_000, (outMs: number) => ({ concealedSamples: outMs * 48 })],
  ["the relay's answers", 14_000, () => ({ responsesReceived: Math.floor(performance.now() / 2500) })],
] as const) {
  test(`an outage in a hang is told from a sleep by ${sign}`, async (t) => {
    const world = new World(t);
    const read = () => {
      const outMs = Math.min(Math.max(0, performance.now() - 3500), outageMs);
      const packetsReceived = Math.floor((performance.now() - outMs) / 20);
      return [
        { id: "in", type: "inbound-rtp", mid: "0", packetsReceived, ...stats(outMs) },
        { id: "pair", type: "candidate-pair", ...stats(outMs) },
      ];
    };
    world.start().attach(connection([transceiver("0", "audio", "recvonly")], read), labels);
    await world.pass(3500);
    world.clock.jump(14_000);
    await world.pass(3000);
    const { dur = 0, received } = world.reports[3] ?? {};
    assert.ok(dur >= 14_000);
    assert.equal(received?.[0]?.packets, (dur - outageMs) / 20);
  });
}

for (const awake of [true, false]) {
  test(`two minutes ${awake ? "of a hang are given up as missing" : "of sleep leave nothing missing"}`, async (t) => {
    const { world, session, hang } = viewer(t, "after", [120_000], awake);
    await hang();
    await world.pass(3000);
    const woken = world.reports.find((report) => report.dur === 0);
    assert.deepEqual([woken?.seq, session.stats.dropped], awake ? [3, 1] : [2, 0]);
    assert.ok(world.reports.every(({ dur = 0 }) => dur <= 1000));
  });
}
