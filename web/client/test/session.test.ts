import assert from "node:assert/strict";
import { test } from "node:test";
import { type Labels, type Options, Session } from "../src/index.js";
import type { Report } from "../src/report.js";
import { Timekeeper } from "../src/timekeeper.js";
import { connection, labels, listener, transceiver } from "./peer.js";
import { START, World } from "./world.js";

/** The client's clock less the server's, by each of a report's exchanges. */
const offsets = (report?: Report) => (report?.clock ?? []).map((e) => (e.sent + e.received) / 2 - e.server);

test("exchanges show the clock's offset from the first report on", async (t) => {
  const world = new World(t);
  world.clock.setSystemTime(START + 2500);
  world.start();
  await world.pass(10_500);
  assert.deepEqual(offsets(world.reports[0]), [2500]);
  assert.deepEqual(offsets(world.reports.at(-1)), [2500, 2500, 2500, 2500]);
});

for (const step of [-3000, 400, 3_600_000]) {
  test(`no exchange outlives a jump of the clock by ${step} ms`, async (t) => {
    const world = new World(t);
    world.start();
    // The step comes while a question is under way.
    await world.pass(2005);
    world.clock.setSystemTime(Date.now() + step);
    await world.pass(8000);
    const after = world.reports.slice(2);
    assert.deepEqual(after[0]?.clock, []);
    assert.deepEqual(new Set(after.flatMap(offsets)), new Set([step]));
    assert.ok(after.every((report) => report.dur === 1000));
  });
}

test("the tightest exchanges are kept, also on a link slower than the questions", (t) => {
  const { clock } = new World(t);
  const time = new Timekeeper();
  const questions = [0, 1, 2, 3, 4].map(() => (clock.tick(1000), time.ask() ?? 0));
  for (const asked of questions) time.answer(asked, START);
  time.answer(START + 4999, START);
  const trips = () => time.soFar(true).clock.map((e) => e.received - e.sent);
  assert.deepEqual(trips(), [0, 1000, 2000, 3000]);
  assert.equal(time.ask(), undefined);
});

test("no interval covers a sleep through which the steady clock ran", async (t) => {
  const world = new World(t);
  world.start().attach(listener(1), labels);
  await world.pass(3500);
  world.clock.jump(600_000);
  await world.pass(3000);
  const [woken, , next] = world.reports.slice(3);
  assert.deepEqual([woken?.dur, woken?.received, woken?.clock], [0, undefined, []]);
  assert.deepEqual([next?.dur, next?.received?.[0]?.packets], [1000, 50]);
});

test("a page that hangs while packets arrive keeps the interval and its counts", async (t) => {
  const world = new World(t);
  world.start().attach(listener(1), labels);
  await world.pass(3500);
  world.clock.jump(11_500);
  await world.pass(3000);
  const { dur, received } = world.reports[3] ?? {};
  assert.deepEqual([dur, received?.[0]?.packets], [13_000, 650]);
});

test("a burst of packets does not make a later hang pass for a sleep", async (t) => {
  const world = new World(t);
  const packets = () => Math.floor(performance.now() / 20) + (performance.now() > 2500 ? 500 : 0);
  const stats = () => [{ id: "in", type: "inbound-rtp", mid: "0", packetsReceived: packets() }];
  world.start().attach(connection([transceiver("0", "audio", "recvonly")], stats), labels);
  await world.pass(5500);
  world.clock.jump(11_500);
  await world.pass(3000);
  assert.equal(world.reports[5]?.dur, 13_000);
});

test("a short sleep, in which no packet arrives, is not taken for a hang", async (t) => {
  const world = new World(t);
  let asleep = 0;
  const packets = () => Math.floor((performance.now() - asleep) / 20);
  const stats = () => [{ id: "in", type: "inbound-rtp", mid: "0", packetsReceived: packets() }];
  world.start().attach(connection([transceiver("0", "audio", "recvonly")], stats), labels);
  await world.pass(3500);
  world.clock.jump((asleep = 11_500));
  await world.pass(3000);
  assert.deepEqual([world.reports[3]?.dur, world.reports[3]?.received], [0, undefined]);
});

test("a hidden tab's slow timer gives one long interval, sent at once", async (t) => {
  const world = new World(t);
  world.a.pace = 5;
  world.start().attach(listener(1), labels);
  await world.pass(1500);
  world.show("hidden");
  await world.pass(100);
  assert.equal(world.saved.size, 1, "what the pace held goes when the page is hidden");
  world.clock.jump(59_400);
  await world.pass(100);
  const { dur, hidden, received } = world.reports[1] ?? {};
  assert.deepEqual([dur, hidden, received?.[0]?.packets], [60_000, true, 3000]);
});

test("timers that fire only on whole seconds still give a report each second", async (t) => {
  const world = new World(t);
  const exact = setTimeout;
  const coarse = (callback: () => void, ms: number) =>
    exact(callback, (Math.floor((performance.now() + ms) / 1000) + 1) * 1000 - performance.now());
  const timers = t.mock.method(globalThis, "setTimeout", coarse);
  const session = world.start();
  await world.pass(21_500);
  timers.mock.restore();
  assert.equal(session.stats.made, 20);
});

test("hidden covers any part of an interval", async (t) => {
  const world = new World(t);
  world.start();
  for (const state of ["hidden", "visible", "hidden", "visible"] as const) {
    await world.pass(state === "hidden" ? 1100 : 700);
    world.show(state);
  }
  await world.pass(2000);
  assert.deepEqual(
    world.reports.map((report) => !!report.hidden),
    [false, true, true, true, false],
  );
});

test("connections come and go, and so do relays", async (t) => {
  const world = new World(t);
  let relay = "fra-3";
  const session = world.start({ relay: () => relay });
  const [first, second] = [listener(1), listener(2)];
  const detach = session.attach(first, labels);
  await world.pass(1500);
  session.attach(second, labels);
  await world.pass(2000);
  detach();
  relay = "ams-1";
  await world.pass(1000);
  Object.assign(second, { signalingState: "closed" });
  await world.pass(1000);
  assert.deepEqual(
    world.reports.map((report) => `${report.relay ?? ""} ${report.received?.length ?? 0}`),
    ["fra-3 1", "fra-3 1", "fra-3 3", "ams-1 2", "ams-1 0"],
  );
});

test("more tracks than a report may have are cut, not refused", async (t) => {
  const world = new World(t);
  world.start().attach(listener(300), labels);
  await world.pass(2500);
  assert.deepEqual([world.reports[1]?.received?.length, world.problems.length], [256, 1]);
});

test("nothing that the app or the browser does wrong stops the reports", async (t) => {
  const world = new World(t);
  const warnings = t.mock.method(console, "warn", () => undefined);
  const fail = () => assert.fail("broken");
  const session = world.start({ relay: fail, onError: fail });
  session.attach(listener(1), labels);
  session.attach(listener(1), { received: fail });
  session.attach(listener(1), undefined as unknown as Labels);
  session.attach(null as unknown as RTCPeerConnection, labels);
  session.attach(connection([], fail), labels);
  session.attach(Object.assign(connection([]), { getStats: () => new Promise(() => undefined) }), labels);
  await world.pass(20_000);
  assert.ok(world.reports.length >= 4 && world.reports.every((report) => report.received?.length === 1));
  assert.ok(warnings.mock.callCount() > 0);
});

test("a forbidden WebSocket is not fatal", async (t) => {
  const world = new World(t);
  Object.assign(globalThis, { WebSocket: undefined });
  const session = world.start();
  await world.pass(20_000);
  assert.ok(session.stats.saved >= 14);
});

test("bad options end the session, with a reason and no exception", async (t) => {
  const world = new World(t);
  const warnings = t.mock.method(console, "warn", () => undefined);
  const bad = [{ urls: [] }, { urls: ["a.test"] }, { urls: ["wss://a.test"] }, { token: "" }, { maxBytes: NaN }];
  const sessions = [...bad.map((options) => world.start(options)), new Session(undefined as unknown as Options)];
  for (const session of sessions) assert.equal((await session.close()).made, 0);
  assert.deepEqual(
    world.problems.map((problem) => problem.fatal),
    bad.map(() => true),
  );
  assert.deepEqual([warnings.mock.callCount(), world.clock.countTimers()], [1, 0]);
});
