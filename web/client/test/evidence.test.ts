// What the counters alone do not show: the connection, brief pauses, lost devices and streams that never begin.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Stat } from "../src/counters.js";
import type { Labels } from "../src/index.js";
import { connection, labels, transceiver } from "./peer.js";
import { World } from "./world.js";

/** A session with one camera each way. */
function call(t: TestContext, stats?: () => Stat[], names: Labels = labels) {
  const world = new World(t);
  const only = transceiver("0", "video");
  const usual = () => ["in", "out"].map((way) => ({ id: way, type: `${way}bound-rtp`, mid: "0" }));
  const peer = Object.assign(connection([only], stats ?? usual), { connectionState: "connected" });
  const session = world.start();
  session.attach(peer, names);
  const flags = (list: "sent" | "received") =>
    world.reports.map((report) =>
      Object.entries(report[list]?.[0] ?? {})
        .flatMap(([name, value]) => (value === true ? name : []))
        .join(),
    );
  return { world, only, peer, session, flags };
}

test("the connection's worst state in an interval is reported", async (t) => {
  const { world, peer } = call(t);
  const set = (connectionState: string) => Object.assign(peer, { connectionState });
  set("new");
  await world.pass(1200);
  Object.assign(peer, { remoteDescription: { sdp: "" } });
  await world.pass(200);
  set("connected");
  await world.pass(2000);
  set("disconnected");
  await world.pass(200);
  set("connected");
  await world.pass(2000);
  set("failed");
  await world.pass(500);
  assert.deepEqual(
    world.reports.map((report) => report.connection),
    [undefined, "connecting", "connected", "disconnected", "connected", "failed"],
  );
});

test("the relay is heard by its bytes or its answers, on any connection in use", async (t) => {
  let [bytesReceived, responsesReceived] = [0, 0];
  const link = (bytes: number, answers: number) => [
    { id: "t", type: "transport", bytesReceived: bytes },
    { id: "p", type: "candidate-pair", responsesReceived: answers },
  ];
  const { world, session } = call(t, () => link(bytesReceived, responsesReceived));
  session.attach(
    Object.assign(
      connection([], () => link(0, 0)),
      { connectionState: "connected" },
    ),
    labels,
  );
  session.attach(Object.assign(connection([]), { connectionState: "new" }), labels);
  await world.pass(100);
  for (const [bytes, answers] of [
    [1, 0],
    [0, 0],
    [0, 0],
    [0, 1],
    [0, 0],
  ] as const) {
    bytesReceived += bytes;
    responsesReceived += answers;
    await world.pass(1000);
  }
  assert.deepEqual(
    world.reports.map((report) => [report.unheard_ms, report.responses].join()),
    ["0,0", "1000,0", "2000,0", "0,1", "1000,0"],
  );
});

test("a browser that counts no bytes is not said to have heard nothing", async (t) => {
  const { world } = call(t, () => [{ id: "p", type: "candidate-pair", selected: true, responsesReceived: 0 }]);
  await world.pass(1100);
  assert.deepEqual([world.reports[0]?.unheard_ms, world.reports[0]?.responses], [undefined, 0]);
});

test("a pause or a mute between two readings is seen", async (t) => {
  let paused = false;
  const { world, only, flags } = call(t, undefined, {
    ...labels,
    received: () => ({ track: "cam", from: "u-1", paused }),
  });
  const switchOff = async (ms: number) => {
    Object.assign(only.sender.track ?? {}, { enabled: !(paused = true) });
    await world.pass(ms);
    Object.assign(only.sender.track ?? {}, { enabled: !(paused = false) });
  };
  await world.pass(1250);
  await switchOff(120);
  await world.pass(2000);
  await switchOff(640);
  await world.pass(2100);
  assert.deepEqual(flags("received"), ["", "was_paused", "", "paused", "was_paused", ""]);
  assert.deepEqual(flags("sent"), ["", "was_muted", "", "muted", "was_muted", ""]);
});

type Only = ReturnType<typeof transceiver>;
const change = (fields: object) => (only: Only) => Object.assign(only.sender.track ?? {}, fields);
const unplug = (only: Only) => {
  change({ readyState: "ended" })(only);
  only.sender.track?.dispatchEvent(new Event("ended"));
};

for (const [name, kind, happen, expected] of [
  ["a camera that is unplugged has failed", "video", unplug, "source_failed"],
  ["a camera that the system takes has failed", "video", change({ muted: true }), "source_failed"],
  ["a camera that the app stops is muted", "video", change({ readyState: "ended" }), "muted"],
  ["a camera that is off cannot fail", "video", change({ muted: true, enabled: false }), "muted"],
  ["a screen that is no longer shared is muted", "screen", unplug, "muted"],
  ["a screen that stands still has not failed", "screen", change({ muted: true }), ""],
] as const) {
  test(name, async (t) => {
    const { world, only, flags } = call(t, undefined, { sent: () => ({ track: "cam", kind }) });
    await world.pass(1500);
    happen(only);
    await world.pass(1600);
    assert.deepEqual([flags("sent"), world.problems], [["", expected, expected], []]);
  });
}

for (const [browser, stats] of [
  ["Firefox", (active: boolean) => (active ? [{ id: "out", type: "outbound-rtp", mid: "0" }] : [])],
  ["Chromium", (active: boolean) => [{ id: "out", type: "outbound-rtp", mid: "0", active, packetsSent: 7 }]],
] as const) {
  test(`in ${browser}, inactive encodings are a limit, and a mute only if the app says so`, async (t) => {
    let muted = false;
    const sent = () => ({ track: "cam", muted });
    const { world, only } = call(t, (): Stat[] => stats(only.sender.active), { sent });
    await world.pass(1500);
    only.sender.active = false;
    await world.pass(1600);
    muted = true;
    await world.pass(2000);
    const [, halted, , , off] = world.reports.map((report) => report.sent?.[0]);
    assert.deepEqual([halted?.muted, halted?.limited, halted?.packets], [undefined, "other", 0]);
    assert.deepEqual([off?.muted, off?.limited], [true, undefined]);
  });
}

test("a sender whose stats say what is active is not asked for its parameters", async (t) => {
  const { world, only } = call(t, () => [{ id: "out", type: "outbound-rtp", mid: "0", active: true }]);
  const asked = t.mock.method(only.sender, "getParameters");
  await world.pass(3000);
  assert.equal(asked.mock.callCount(), 0);
});

test("a track that never begins is reported as empty", async (t) => {
  const { world } = call(t, () => []);
  await world.pass(2100);
  assert.deepEqual(
    world.reports.map((report) => report.received),
    [undefined, [{ track: "track-0", from: "u-1", kind: "video", packets: 0, frames_received: 0, frames_decoded: 0 }]],
  );
});

const nameless = () =>
  [11, 22].map((ssrc) => ({
    id: `in-${ssrc}`,
    type: "inbound-rtp",
    kind: "video",
    ssrc,
    packetsReceived: (performance.now() * ssrc) / 1000,
  }));

test("streams with no mid are found by their SSRC", async (t) => {
  const world = new World(t);
  const sdp = "v=0\r\nm=video 9\r\na=mid:0\r\na=ssrc:22 cname:a\r\nm=video 9\r\na=mid:1\r\na=ssrc:11 cname:a\r\n";
  const peer = connection([transceiver("0", "video"), transceiver("1", "video")], nameless);
  world.start().attach(Object.assign(peer, { remoteDescription: { sdp } }), labels);
  await world.pass(1100);
  assert.deepEqual([world.reports[0]?.received?.map((track) => track.packets), world.problems], [[22, 11], []]);
});

test("streams that nothing identifies are told of once, and their tracks have no counts", async (t) => {
  const world = new World(t);
  world.start().attach(connection([transceiver("0", "video"), transceiver("1", "video")], nameless), labels);
  await world.pass(5100);
  assert.deepEqual(
    world.reports.at(-1)?.received,
    ["track-0", "track-1"].map((track) => ({ track, from: "u-1", kind: "video" })),
  );
  assert.match(world.problems.map((problem) => problem.message).join("\n"), /^[^\n]*which track[^\n]*$/);
});

test("a server of release 1.0.0 gets the same reports without the new fields", async (t) => {
  const { world, peer } = call(t, () => [{ id: "t", type: "transport", bytesReceived: 0, bytesSent: 0 }]);
  world.a.layouts = undefined;
  await world.pass(1100);
  Object.assign(peer, { connectionState: "failed" });
  await world.pass(1000);
  world.a.crash();
  await world.pass(2000);
  assert.deepEqual(
    world.reports.map((report) => [report.uplink_kbps, report.connection, report.unheard_ms].join()),
    ["0,,", "0,,", "0,failed,3000", "0,failed,4000"],
  );
});

test("a connection that waits for its answer does not look like one that is blocked", async (t) => {
  const { world, peer } = call(t, () => [{ id: "t", type: "transport", bytesReceived: 0, bytesSent: 0 }]);
  Object.assign(peer, { connectionState: "new", remoteDescription: null });
  await world.pass(3100);
  const { uplink_kbps, connection } = world.reports[2] ?? assert.fail();
  assert.deepEqual([uplink_kbps, connection], [undefined, undefined]);
});

for (const [how, stops, last] of [
  ["after its track was stopped lists it as muted", true, "muted"],
  ["with its track on does not", false, ""],
] as const) {
  test(`a connection that is closed ${how}`, async (t) => {
    const { world, only, peer, flags } = call(t);
    await world.pass(1500);
    if (stops) Object.assign(only.sender.track ?? {}, { readyState: "ended" });
    Object.assign(peer, { signalingState: "closed", getTransceivers: () => [] });
    await world.pass(2000);
    assert.deepEqual(flags("sent"), ["", last, ""]);
  });
}
