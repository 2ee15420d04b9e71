// A pause must show in every interval that it touches, however the app makes it and wherever the readings fall.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Report } from "../src/report.js";
import { connection, labels, transceiver } from "./peer.js";
import { World } from "./world.js";

/** A camera each way. Chromium drops a stream from the stats while it is negotiated off, and until its next packet. */
function cameras(world: World) {
  const only = transceiver("0", "video");
  const state = { streaming: true, labelled: true };
  const stats = () => (state.streaming ? ["in", "out"].map((id) => ({ id, type: `${id}bound-rtp`, mid: "0" })) : []);
  const label = () => (state.labelled ? { track: "cam", from: "u-1" } : undefined);
  world.start().attach(connection([only], stats), { sent: label, received: label });
  return { only, state };
}

const flags = (reports: Report[], list: "sent" | "received") =>
  reports.map((report) => {
    const track = report[list]?.[0];
    return track && Object.entries(track).flatMap(([name, value]) => (value === true ? name : []))[0];
  });

for (const length of [150, 700, 2000, 4300]) {
  for (const firstPacket of [0, 600]) {
    for (let start = 1025; start < 2000; start += 200) {
      test(`a pause by renegotiation at ${start} for ${length} ms, and a packet ${firstPacket} ms later`, async (t) => {
        const world = new World(t);
        const { only, state } = cameras(world);
        await world.pass(start);
        [only.currentDirection, state.streaming] = ["inactive", false];
        await world.pass(length);
        only.currentDirection = "sendrecv";
        await world.pass(firstPacket);
        state.streaming = true;
        await world.pass(2100);
        const end = start + length;
        const expected = (now: string) =>
          world.reports.map(({ seq }) => {
            if (seq === 0 || seq * 1000 > end) return undefined;
            return (seq + 1) * 1000 < end ? now : `was_${now}`;
          });
        assert.deepEqual(flags(world.reports, "received"), expected("paused"));
        assert.deepEqual(flags(world.reports, "sent"), expected("muted"));
      });
    }
  }
}

for (const [when, start, at] of [
  ["between two readings", 1150, 1],
  ["over a reading", 1650, 2],
] as const) {
  test(`a label that is taken away ${when} is a pause`, async (t) => {
    const world = new World(t);
    const { state } = cameras(world);
    await world.pass(start);
    state.labelled = false;
    await world.pass(700);
    state.labelled = true;
    await world.pass(2000);
    const only = (flag: string) => world.reports.map(({ seq }) => (seq === at ? flag : undefined));
    assert.deepEqual(flags(world.reports, "received"), only("was_paused"));
    assert.deepEqual(flags(world.reports, "sent"), only("was_muted"));
  });
}

test("a pause in a track's first second is seen, and its negotiation is none", async (t) => {
  const world = new World(t);
  const all = ["0", "1"].map((mid) => transceiver(mid, "video", "inactive"));
  const flowing = () => all.filter((one) => one.currentDirection === "recvonly");
  const stats = () => flowing().map(({ mid }) => ({ id: mid, type: "inbound-rtp", mid }));
  world.start().attach(connection(all, stats), labels);
  await world.pass(1250);
  for (const one of all) one.currentDirection = "recvonly";
  for (const enabled of [false, true]) {
    await world.pass(300);
    Object.assign(all[0]?.receiver.track ?? {}, { enabled });
  }
  await world.pass(300);
  assert.deepEqual(
    world.reports.map((report) => report.received?.map((track) => !!track.was_paused)),
    [undefined, [true, false]],
  );
});

test("tracks that are switched off do not crowd out those that play", async (t) => {
  const world = new World(t);
  const all = Array.from({ length: 300 }, (_, i) => transceiver(String(i), "audio"));
  const stats = () => all.flatMap(({ mid }) => ["in", "out"].map((w) => ({ id: w + mid, type: `${w}bound-rtp`, mid })));
  world.start().attach(connection(all, stats), labels);
  await world.pass(500);
  for (const one of all.slice(0, 290)) one.currentDirection = "inactive";
  await world.pass(600);
  const { sent = [], received = [] } = world.reports[0] ?? {};
  assert.deepEqual([sent.length, sent.filter((track) => !track.muted).length], [256, 10]);
  assert.deepEqual([received.length, received.filter((track) => !track.paused).length], [256, 10]);
});

test("after a long pause a stream has as long to begin as a new one", async (t) => {
  const world = new World(t);
  const { only, state } = cameras(world);
  await world.pass(1500);
  [only.currentDirection, state.streaming] = ["inactive", false];
  await world.pass(4400);
  only.currentDirection = "sendrecv";
  await world.pass(2200);
  assert.deepEqual(
    world.reports.slice(5).map(({ received }) => received?.map((track) => [track.was_paused, track.packets])),
    [[[true, undefined]], undefined, [[undefined, 0]]],
  );
});
