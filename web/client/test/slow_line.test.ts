import assert from "node:assert/strict";
import { test } from "node:test";
import { listener, labels } from "./peer.js";
import { World } from "./world.js";

for (const [line, tracks, takesMs] of [
  ["of 24 kbit/s", 6, (bytes: number) => bytes / 3],
  ["with a round trip of 3 s", 18, () => 3000],
] as const) {
  test(`a backlog gets through a line ${line} that passes no WebSocket`, async (t) => {
    const world = new World(t);
    world.a.mood = world.b.mood = "down";
    const atOnce = fetch;
    Object.assign(globalThis, {
      fetch: (url: string, request: RequestInit) =>
        new Promise((resolve, reject) => {
          const timer = setTimeout(() => resolve(atOnce(url, request)), takesMs((request.body as string).length));
          request.signal?.addEventListener("abort", () => {
            clearTimeout(timer);
            reject(new Error("aborted"));
          });
        }),
    });
    const session = world.start();
    session.attach(listener(tracks), labels);
    await world.pass(90_000);
    world.a.mood = world.b.mood = "plain";
    await world.pass(200_000);
    assert.ok(session.stats.saved > session.stats.made - 20, JSON.stringify(session.stats));
  });
}
