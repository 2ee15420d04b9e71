import assert from "node:assert/strict";
import { test } from "node:test";
import { Timekeeper } from "../src/timekeeper.js";
import { labels, listener } from "./peer.js";
import { World } from "./world.js";

// Only an exchange shows a slew of the steady clock, which can be 83 ms a second.
for (let phase = 0; phase < 10; phase++) {
  test(`the time is asked at least every 11 s, with gathered reports in phase ${phase}`, async (t) => {
    const world = new World(t);
    t.mock.method(Math, "random", () => phase / 65_536);
    const answers = t.mock.method(Timekeeper.prototype, "answer");
    world.a.pace = world.b.pace = 10;
    world.start().attach(listener(6), labels);
    await world.pass(60_000);
    const asked = answers.mock.calls.map((call) => call.arguments[0]);
    const gaps = asked.slice(1).map((at, i) => at - (asked[i] ?? 0));
    assert.ok(gaps.length >= 8 && gaps.length <= 11 && Math.max(...gaps) <= 11_000, String(gaps));
  });
}
