import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "./world.js";

// Most pages that go into the back-forward cache never come back, and the next page need not have a session.
test("a page that goes into the back-forward cache posts what it holds, and goes on if it returns", async (t) => {
  const world = new World(t);
  world.a.mood = world.b.mood = "plain";
  const session = world.start();
  await world.pass(20_000);
  while (session.stats.made - world.saved.size < 2) await world.pass(100);
  world.show("hidden");
  world.hidePage(true);
  await world.pass(0);
  assert.equal(world.saved.size, session.stats.made);
  assert.equal([...world.a.posts, ...world.b.posts].filter((post) => post.keepalive).length, 1);

  world.show("visible");
  await world.pass(10_000);
  const { made, saved, dropped } = await world.close(session);
  assert.deepEqual([saved, dropped, world.saved.size], [made, 0, made]);
});
