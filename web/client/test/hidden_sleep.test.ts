// A device that goes to sleep hides its tabs first, and a hidden tab's timers may be a minute late by design.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { connection, labels, transceiver } from "./peer.js";
import { World } from "./world.js";

/** A listener whose tab is hidden, and then runs no timer for a time in which no packet comes. */
async function stopped(t: TestContext, ms: number, stats: (outMs: number) => object = () => ({})) {
  const world = new World(t);
  let outMs = 0;
  const read = () => [
    {
      id: "in",
      type: "inbound-rtp",
      mid: "0",
      packetsReceived: Math.floor((performance.now() - outMs) / 20),
      ...stats(outMs),
    },
  ];
  const session = world.start();
  session.attach(connection([transceiver("0", "audio", "recvonly")], read), labels);
  await world.pass(2500);
  world.show("hidden");
  await world.pass(1000);
  world.clock.jump((outMs = ms));
  await world.pass(3000);
  return { world, session };
}

for (const ms of [15_000, 60_000, 600_000]) {
  test(`no interval covers a hidden tab's sleep of ${ms} ms, and none is missing`, async (t) => {
    const { world, session } = await stopped(t, ms);
    const [woken, next] = world.reports.slice(3);
    assert.deepEqual([woken?.dur, woken?.received, session.stats.dropped], [0, undefined, 0]);
    assert.ok(next?.received?.[0]?.packets);
  });
}

test("an outage under a hidden tab's slow timer is no sleep", async (t) => {
  const { world } = await stopped(t, 60_000, (outMs) => ({ concealedSamples: outMs * 48 }));
  assert.equal(world.reports[3]?.received?.[0]?.concealed_ms, 60_000);
});
