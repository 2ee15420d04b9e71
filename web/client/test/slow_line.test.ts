import assert from "node:assert/strict";
import { test } from "node:test";
import { listener, labels } from "./peer.js";
import { World } from "./world.js";

test("a backlog gets through a line of 24 kbit/s that passes no WebSocket", async (t) => {
  const world = new World(t);
  world.a.mood = world.b.mood = "down";
  const atOnce = fetch;
  Object.assign(globalThis, {
    fetch: (url: string, request: RequestInit) =>
      new Promise((resolve, reject) => {
        const timer = setTimeout(() => resolve(atOnce(url, request)), (request.body as string).length / 3);
        request.signal?.addEventListener("abort", () => {
          clearTimeout(timer);
          reject(new Error("aborted"));
        });
      }),
  });
  const session = world.start();
  session.attach(listener(6), labels);
  await world.pass(90_000);
  world.a.mood = world.b.mood = "plain";
  await world.pass(200_000);
  assert.ok(session.stats.saved > session.stats.made - 20, JSON.stringify(session.stats));
});
