import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "./world.js";

// README.md: where "no WebSocket gets through", the client "posts JSON between tries".
for (const proxy of ["passes no frame", "closes it at the first frame"]) {
  test(`reports are posted behind a proxy that lets a WebSocket open and ${proxy}`, async (t) => {
    const world = new World(t);
    t.mock.method(WebSocket.prototype, "send", function (this: WebSocket) {
      if (proxy !== "passes no frame") setTimeout(() => this.close(), 10);
    });
    const session = world.start();
    await world.pass(300_000);
    const posts = world.a.posts.length + world.b.posts.length;
    assert.ok(world.saved.size > 200, `after 5 minutes: ${JSON.stringify(session.stats)}, and ${posts} posts`);
  });
}

test("with many addresses behind such a proxy, the first post comes within the lateness allowance", async (t) => {
  const world = new World(t);
  t.mock.method(WebSocket.prototype, "send", () => undefined);
  world.start({ urls: Array.from({ length: 16 }, (_, i) => `https://a.test/${i}`) });
  await world.pass(75_000);
  assert.ok(world.saved.size > 30);
});
