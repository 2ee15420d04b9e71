import assert from "node:assert/strict";
import { test } from "node:test";
import type { Session } from "../src/index.js";
import { labels, listener } from "./peer.js";
import { World } from "./world.js";

const MINUTE = 60_000;
const upTo = (n: number, from = 0) => Array.from({ length: n - from }, (_, i) => from + i);
const gapsOf = (times: number[]) => times.slice(1).map((time, i) => time - (times[i] ?? 0));

/** Closes the session, and checks that every report was saved, that it knows so, and that it left nothing running. */
async function allSaved(world: World, session: Session): Promise<void> {
  const { made, saved, dropped } = await world.close(session);
  assert.deepEqual(
    world.reports.map((report) => report.seq),
    upTo(made),
  );
  assert.deepEqual([saved, dropped, world.drops], [made, 0, []]);
  assert.equal(world.reports.at(-1)?.last, true);
  assert.deepEqual([world.clock.countTimers(), world.a.sockets, world.b.sockets], [0, [], []]);
}

test("a healthy session sends a report each second on one connection", async (t) => {
  const world = new World(t);
  const session = world.start({ relay: "fra-3" });
  session.attach(listener(1), labels);
  await world.pass(MINUTE + 500);
  assert.deepEqual(session.stats, { made: 60, saved: 60, dropped: 0, connected: true });
  for (const { dur, relay, received } of world.reports) {
    assert.deepEqual([dur, relay, received?.[0]?.packets], [1000, "fra-3", 50]);
  }
  await allSaved(world, session);
  assert.deepEqual([world.a.dials.length, world.a.posts, world.problems], [1, [], []]);
});

test("healthy reports wait for the pace, and trouble does not", async (t) => {
  const world = new World(t);
  world.a.pace = 5;
  t.mock.method(Math, "random", () => 0);
  let concealed = 0;
  const session = world.start();
  session.attach(
    listener(1, () => concealed),
    labels,
  );
  await world.pass(11_500);
  concealed = 400;
  await world.pass(1000);
  world.a.say(new Uint8Array([35, 1, 3]));
  await world.pass(3000);
  assert.deepEqual(
    world.a.messages.map((message) => message.length),
    [1, 4, 5, 2, 1, 2],
  );
  assert.equal(world.a.alarms, 1);
  await allSaved(world, session);
});

test("it leaves a silent server, and resends the same reports", async (t) => {
  const world = new World(t);
  const session = world.start();
  session.attach(listener(2), labels);
  await world.pass(5500);
  world.a.mood = "silent";
  await world.pass(19_000);
  assert.equal(world.b.dials.length, 0, "an ack may be put off");
  await world.pass(3000);
  assert.equal(session.stats.saved, session.stats.made);
  await allSaved(world, session);
  for (const report of world.a.messages.flat()) assert.deepEqual(world.saved.get(report.seq), report);
});

test("it leaves an address that never answers", async (t) => {
  const world = new World(t);
  world.a.mood = "lost";
  const session = world.start();
  await world.pass(6000);
  assert.equal(session.stats.connected, true);
  await allSaved(world, session);
});

test("it keeps a large call's reports through an outage of 15 minutes, and keeps trying", async (t) => {
  const world = new World(t);
  const session = world.start();
  session.attach(listener(50), labels);
  await world.pass(5000);
  world.a.crash();
  world.b.crash();
  await world.pass(15 * MINUTE);
  const waits = gapsOf([...world.a.dials.slice(1), ...world.b.dials].sort((a, b) => a - b));
  assert.ok(Math.max(...waits) < 5100, "the back-off has a cap");
  assert.ok(waits.length < 450 && new Set(waits).size > waits.length / 2, "it backs off, with jitter");
  world.a.mood = world.b.mood = "up";
  await world.pass(6000);
  assert.ok(session.stats.saved > 900);
  await allSaved(world, session);
});

test("when memory is full it drops the oldest, and tells the app and the server", async (t) => {
  const world = new World(t);
  world.a.mood = world.b.mood = "silent";
  const session = world.start({ maxBytes: 10_000 });
  await world.pass(3 * MINUTE);
  world.a.mood = world.b.mood = "up";
  await world.pass(MINUTE);
  const { made, saved, dropped } = await world.close(session);
  const expand = (ranges: [number, number][]) => ranges.flatMap(([first, last]) => upTo(last + 1, first));
  const inOrder = (seqs: number[]) => seqs.sort((a, b) => a - b);
  assert.ok(dropped > 100);
  assert.equal(saved + dropped, made);
  assert.deepEqual(inOrder(expand(world.dropped)), inOrder(expand(world.drops)));
  assert.deepEqual(inOrder([...expand(world.dropped), ...world.saved.keys()]), upTo(made));
});

test("told to retry, it waits and says Hello on the same connection", async (t) => {
  const world = new World(t);
  const session = world.start();
  await world.pass(3000);
  world.a.refuse(0, 8000, "overloaded");
  await world.pass(10_000);
  assert.equal(world.a.dials.length, 1);
  assert.ok((world.a.hellos[1] ?? 0) > 11_000);
  await allSaved(world, session);
});

test("sent elsewhere, or sent nonsense, it moves", async (t) => {
  const world = new World(t);
  const session = world.start();
  const steps = [
    () => world.a.refuse(1, 0, "unavailable"),
    () => world.b.say(new Uint8Array([33, 9])),
    () => world.a.say(new Uint8Array([33, 1, 99])),
  ];
  for (const step of steps) {
    await world.pass(3000);
    step();
  }
  await world.pass(3000);
  assert.deepEqual([world.a.dials.length, world.b.dials.length], [2, 2]);
  await allSaved(world, session);
});

test("where WebSockets are blocked it posts, and still has exchanges", async (t) => {
  const world = new World(t);
  world.a.mood = world.b.mood = "plain";
  const session = world.start();
  await world.pass(MINUTE);
  assert.ok(session.stats.saved >= 54);
  await allSaved(world, session);
  assert.ok(world.reports.every((report) => report.clock?.length));
});

test("it obeys Retry-After", async (t) => {
  const world = new World(t);
  world.a.mood = "plain";
  world.a.answerPost = () => new Response("busy", { status: 503, headers: { "Retry-After": "20" } });
  const session = world.start({ urls: ["https://a.test"] });
  await world.pass(MINUTE);
  const waits = gapsOf(world.a.dials).slice(-2);
  assert.ok(waits.length === 2 && waits.every((wait) => wait >= 20_000));
  world.a.mood = "up";
  await world.pass(25_000);
  await allSaved(world, session);
});

test("one address's long Retry-After keeps it from no other", async (t) => {
  const world = new World(t);
  t.mock.method(Math, "random", () => 0);
  world.a.mood = "plain";
  world.a.answerPost = () => new Response("maintenance", { status: 503, headers: { "Retry-After": "3600" } });
  const session = world.start();
  await world.pass(MINUTE);
  assert.ok(world.a.dials.length === 1 && world.saved.size > 40);
  await allSaved(world, session);
});

test("a post that is refused for a reused session id ends the session", async (t) => {
  const world = new World(t);
  world.a.mood = "plain";
  world.a.answerPost = () => Response.json({ error: { code: "session_reused", message: "reused" } }, { status: 409 });
  world.start({ urls: ["https://a.test"] });
  await world.pass(MINUTE);
  const fatal = world.problems.filter((problem) => problem.fatal).map(({ code }) => code);
  assert.deepEqual([fatal, world.clock.countTimers()], [["session_reused"], 0]);
});

test("a captive portal's 200 is no ack", async (t) => {
  const world = new World(t);
  world.a.mood = "plain";
  world.a.answerPost = () => new Response("<h1>Welcome to the hotel</h1>");
  const session = world.start({ urls: ["https://a.test"] });
  await world.pass(20_000);
  assert.ok(world.a.posts.length > 0);
  world.a.mood = "up";
  await allSaved(world, session);
});

test("an expired token is renewed, even if that fails or hangs at first", async (t) => {
  const world = new World(t);
  const answers = [() => Promise.reject(new Error("offline")), () => new Promise<string>(() => undefined)];
  const session = world.start({ renewToken: () => answers.shift()?.() ?? Promise.resolve("newer") });
  await world.pass(3000);
  world.a.token = world.b.token = "newer";
  world.a.refuse(2, 0, "unauthorized");
  await world.pass(MINUTE);
  await allSaved(world, session);
  assert.ok(world.problems.every((problem) => !problem.fatal));
});

test("rejected for good, it stops and says what was lost", async (t) => {
  const world = new World(t);
  const session = world.start({ renewToken: () => assert.fail("the token is fine") });
  await world.pass(2500);
  world.a.mood = "silent";
  await world.pass(2000);
  world.a.refuse(2, 0, "unknown_room");
  await world.pass(1000);
  assert.deepEqual([world.clock.countTimers(), world.drops], [0, [[2, 3]]]);
  assert.deepEqual(
    world.problems.map(({ code, fatal }) => [code, fatal]),
    [["unknown_room", true]],
  );
  assert.deepEqual(await session.close(), { made: 4, saved: 2, dropped: 2, connected: false });
});

test("a closing page posts all that is unacknowledged, with a last report", async (t) => {
  const world = new World(t);
  world.a.pace = 5;
  const session = world.start();
  session.attach(listener(3), labels);
  await world.pass(8300);
  world.hidePage(false);
  await world.pass(0);
  assert.deepEqual([world.saved.size, world.reports.at(-1)?.last, world.a.posts[0]?.keepalive], [9, true, true]);
  await allSaved(world, session);
});

test("a closing page posts the newest of a backlog, within the browser's quota", async (t) => {
  const world = new World(t);
  world.a.mood = world.b.mood = "lost";
  const session = world.start();
  session.attach(listener(6), labels);
  await world.pass(5 * MINUTE + 500);
  world.a.mood = world.b.mood = "up";
  world.hidePage(false);
  await world.pass(0);
  const first = world.reports[0]?.seq ?? 0;
  assert.deepEqual([...world.saved.keys()], upTo(301, first));
  assert.deepEqual([world.dropped, world.drops], [[[0, first - 1]], [[0, first - 1]]]);
  const posts = [...world.a.posts, ...world.b.posts].filter((post) => post.keepalive);
  assert.ok(posts.length === 1 && posts.every(({ bytes }) => bytes > 40_000 && bytes < 65_536));
});

test("a page in the back-forward cache goes on", async (t) => {
  const world = new World(t);
  const session = world.start();
  await world.pass(2500);
  world.hidePage(true);
  await world.pass(2000);
  assert.equal(session.stats.saved, 4);
  await allSaved(world, session);
});

test("close gives up in time when no server is there", async (t) => {
  const world = new World(t);
  world.a.mood = world.b.mood = "down";
  const session = world.start();
  await world.pass(2500);
  assert.deepEqual(await world.close(session), { made: 3, saved: 0, dropped: 3, connected: false });
  assert.deepEqual([world.drops, world.clock.countTimers()], [[[0, 2]], 0]);
});

const BAD_GATEWAY = `<html><head><title>502 Bad Gateway</title></head>${"<!-- padding -->\r\n".repeat(300)}</html>`;

test("an error page is never sent as a token, at the start or at a renewal", async (t) => {
  const world = new World(t);
  const answers = [BAD_GATEWAY, `{"error":"bad gateway"}`, "good\n"];
  const session = world.start({ token: BAD_GATEWAY, renewToken: () => Promise.resolve(answers.shift() ?? "") });
  await world.pass(20_000);
  await allSaved(world, session);
  assert.equal(world.a.hellos.length + world.b.hellos.length, 1);
  assert.equal(world.problems.filter(({ code, message }) => code === "app" && /error page/.test(message)).length, 2);
});
