import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { runInNewContext } from "node:vm";
import type { Options } from "../src/index.js";
import { Encoder } from "../src/wire.js";
import { labels, listener } from "./peer.js";
import { World } from "./world.js";

const MINUTE = 60_000;

/** A tab whose user has lost the network. */
function offline(t: TestContext) {
  const world = new World(t);
  const entries = world.giveStorage();
  const network = (mood: "up" | "down") => (world.a.mood = world.b.mood = mood);
  network("down");
  const visit = async (ms: number, options: Partial<Options> = {}) => {
    const session = world.start(options);
    session.attach(listener(6), labels);
    await world.pass(ms);
    world.hidePage(false);
    await world.pass(0);
    return session;
  };
  // Its own token is refused, so all that is saved is an earlier session's.
  const someoneElse = () =>
    world.start({ token: "other", renewToken: () => new Promise(() => undefined), keepUnsent: true });
  return { world, entries, network, visit, someoneElse };
}

test("reports outlast reloads while offline, and go with their own session's token", async (t) => {
  const { world, entries, network, visit, someoneElse } = offline(t);
  await visit(8500);
  await visit(3500, { token: "second" });
  assert.equal(entries.size, 2);
  network("up");
  someoneElse();
  await world.pass(2000);
  assert.deepEqual(
    world.reports.map((report) => report.received?.[0]?.packets ?? report.last),
    [...Array<number>(8).fill(50), true],
  );
  assert.deepEqual(
    [entries.size, world.drops, world.dropped],
    [1, [], []],
    "one was saved, and one awaits a good token",
  );
});

test("stored reports whose token has expired are seconded by the present one", async (t) => {
  const { world, entries, network, visit, someoneElse } = offline(t);
  await visit(8500);
  world.a.token = world.b.token = "good.other";
  network("up");
  someoneElse();
  await world.pass(2000);
  assert.equal(world.reports.filter((report) => report.received?.length).length, 8);
  assert.deepEqual([entries.size, world.problems.filter((problem) => problem.code === "stored")], [0, []]);
});

test("stored reports wait for the renewal of the token that is to second them", async (t) => {
  const { world, entries, network, visit } = offline(t);
  await visit(8500);
  world.a.token = world.b.token = "renewed";
  network("up");
  world.start({ token: "expired", renewToken: () => new Promise((give) => setTimeout(() => give("renewed"), 3000)) });
  await world.pass(2500);
  assert.equal(entries.size, 1);
  const hellos = t.mock.method(Encoder.prototype, "hello");
  await world.pass(5000);
  assert.ok(hellos.mock.calls.some((call) => call.arguments[0] === "good.renewed"));
});

test("a backlog too large for the last post is not given up on", async (t) => {
  const { world, network, someoneElse } = offline(t);
  world.start().attach(listener(6), labels);
  await world.pass(5 * MINUTE + 500);
  network("up");
  world.hidePage(false);
  await world.pass(0);
  assert.ok(world.saved.size < 100);
  someoneElse();
  await world.pass(2000);
  assert.deepEqual([world.saved.size, world.dropped, world.drops], [301, [], []]);
});

test("a session that is closed offline leaves its reports to the next", async (t) => {
  const { world, network, someoneElse } = offline(t);
  const session = world.start();
  await world.pass(2500);
  assert.deepEqual(await world.close(session), { made: 3, saved: 0, dropped: 0, connected: false });
  assert.equal(world.clock.countTimers(), 0);
  network("up");
  someoneElse();
  await world.pass(2000);
  assert.equal(world.saved.size, 3);
});

test("a hidden page stores its reports, as it may be ended with no further event", async (t) => {
  const { world, entries, network } = offline(t);
  const session = world.start();
  await world.pass(2500);
  world.show("hidden");
  assert.equal(entries.size, 1);
  world.show("visible");
  assert.equal(entries.size, 0);
  world.show("hidden");
  network("up");
  await world.close(session);
  assert.equal(entries.size, 0);
});

test("the stash is bounded in size, number and age, and tells what it leaves out", async (t) => {
  const { world, entries, network, visit, someoneElse } = offline(t);
  for (let i = 0; i < 5; i++) await visit(1500, { token: "second" });
  const { made, dropped } = (await visit(60 * MINUTE - 30_000)).stats;
  assert.equal(entries.size, 4);
  assert.ok([...entries.values()].every((text) => text.length < 135_000));
  assert.ok(dropped > 0 && made - dropped > 15 * 60);
  await world.pass(MINUTE);
  someoneElse();
  assert.equal(entries.size, 1);
  network("up");
  await world.pass(10_000);
  assert.deepEqual([world.dropped, world.drops], [[[0, dropped - 1]], [[0, dropped - 1]]]);
  assert.equal(world.saved.size, made - dropped);
});

test("a damaged entry is removed, and the app's own are left alone", (t) => {
  const { entries, someoneElse } = offline(t);
  entries.set(`freezeframe.1.${Date.now()}.a`, "{").set(`freezeframe.1.${Date.now()}.b`, `{"reports":[["!"]]}`);
  entries.set("theme", "dark");
  someoneElse();
  assert.deepEqual([...entries.keys()], ["theme"]);
});

test("with storage switched off or full, reports are dropped aloud", async (t) => {
  const { world, entries, visit } = offline(t);
  await visit(1500, { keepUnsent: false });
  t.mock.method(sessionStorage, "setItem", () => assert.fail("QuotaExceededError"));
  await visit(2500);
  assert.deepEqual([entries.size, world.drops.join(" ")], [0, "0,1 0,2"]);
});

test("a closing page's last report arrives wherever the browser cuts a listener off", async (t) => {
  let steps = 0;
  for (let cutAt = 1, before = 0; steps >= before; before = cutAt, cutAt += 1 + (cutAt >> 3)) {
    await t.test(`at step ${cutAt}`, async (t) => {
      const world = new World(t);
      const listeners: ((event: unknown) => void)[] = [];
      Object.assign(globalThis, { addEventListener: (_: string, listener: () => void) => listeners.push(listener) });
      const session = world.start();
      await world.pass(3500);

      // Rounding is done all along the way, from the report's times to its bytes.
      steps = 0;
      const mocks = (["round", "floor"] as const).map((name) => {
        const original = Math[name].bind(Math);
        return t.mock.method(Math, name, (x: number) => {
          if (++steps === cutAt) for (;;);
          return original(x);
        });
      });
      const [first, ...others] = listeners.map((listener) => () => listener({ persisted: false }));
      try {
        // A timeout ends a script as Firefox does, past any catch.
        runInNewContext("first()", { first }, { timeout: 50 });
      } catch {
        // The browser goes on to the next.
      }
      for (const { mock } of mocks) mock.restore();
      for (const listener of others) listener();
      await world.pass(1000);

      assert.equal(world.reports.length, session.stats.made);
      assert.equal(world.reports.at(-1)?.last, true);
    });
  }
});

test("stored reports that cannot be delivered are dropped aloud, once", async (t) => {
  const { world, entries, network, visit } = offline(t);
  const losses = () => world.problems.filter((problem) => problem.code === "stored").length;
  await visit(2500);
  network("up");
  await visit(2500);
  await world.pass(2000);
  await visit(2500);
  assert.equal(losses(), 0);

  network("down");
  await visit(2500);
  world.a.token = world.b.token = "renewed";
  network("up");
  await visit(2500, { token: "renewed" });
  assert.equal(losses(), 1, "its token had expired, and the next was somebody else's");

  network("down");
  await visit(2500, { token: "renewed" });
  await world.pass(61 * MINUTE);
  const warnings = t.mock.method(console, "warn", () => undefined);
  world.start({ onError: undefined });
  assert.deepEqual([entries.size, warnings.mock.callCount()], [0, 1], "it was too old");
});

test("an entry that makes room for a fifth stay's is dropped aloud, once", async (t) => {
  const { world, network, visit } = offline(t);
  const losses = () => world.problems.filter((problem) => problem.code === "stored").length;
  for (let stay = 0; stay < 4; stay++) await visit(2500);
  assert.equal(losses(), 0);
  await visit(2500);
  assert.equal(losses(), 1);
  network("up");
  await visit(2500);
  assert.equal(losses(), 1);
});

test("what a hidden page could not store is declared, and told of, once the system has ended it", async (t) => {
  const { world, entries, network, someoneElse } = offline(t);
  const session = world.start();
  session.attach(listener(200), labels);
  await world.pass(2 * MINUTE);
  world.show("hidden");
  const left = [...entries];
  const made = session.stats.made;
  world.hidePage(false);
  await world.pass(0);
  entries.clear();
  for (const [key, text] of left) entries.set(key, text);

  network("up");
  someoneElse();
  await world.pass(MINUTE);
  const first = made - world.reports.length;
  assert.ok(first > 0 && first < made);
  assert.deepEqual(world.dropped, [[0, first - 1]]);
  assert.equal(world.problems.filter((problem) => problem.code === "stored").length, 1);
});
