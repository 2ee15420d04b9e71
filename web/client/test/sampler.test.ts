import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import type { Stat } from "../src/counters.js";
import type { Report } from "../src/report.js";
import type { Labels } from "../src/labels.js";
import { Sampler } from "../src/sampler.js";
import { connection, labels, snapshot, transceiver } from "./peer.js";
import { plain } from "./world.js";

const capture = (name: string) =>
  gunzipSync(readFileSync(new URL(`../../../testdata/captures/${name}.gz`, import.meta.url))).toString();

type Raw = Record<"sender" | "viewer", { session: string; snapshots: { t: number; stats: Stat[] }[] }>;

for (const role of ["sender", "viewer"] as const) {
  test(`Chromium's snapshots give the ${role}'s recorded reports, through a blackout`, () => {
    const { session, snapshots } = (JSON.parse(capture("raw-getstats-sample.json")) as Raw)[role];
    const recorded = capture("recording.jsonl")
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line, (key, value: unknown) => (key === "x" ? undefined : value)) as Report)
      .filter((line) => "seq" in line && Reflect.get(line, "session") === session)
      .filter((line) => Reflect.get(line, "room") === "8798")
      .sort((a, b) => a.seq - b.seq);
    assert.equal(recorded.length, snapshots.length - 1);

    const direction = role === "sender" ? "sendonly" : "recvonly";
    const label = ({ mid }: RTCRtpTransceiver) => ({
      track: mid === "0" ? "u-8740-mic" : "u-8740-cam",
      from: "u-8740",
    });
    const peer = connection([transceiver("0", "audio", direction), transceiver("1", "video", direction)]);
    const sampler = new Sampler(peer, { sent: label, received: label }, assert.ifError);
    sampler.sample(snapshot(snapshots[0]?.stats ?? []), 0);
    for (const { seq, dur = 0, rtt_ms, uplink_kbps, sent = [], received = [] } of recorded) {
      const { responses, ...media } = sampler.sample(snapshot(snapshots[seq + 1]?.stats ?? []), dur);
      assert.ok(responses !== undefined && responses >= 0);
      assert.deepEqual(plain({ seq, ...media }), plain({ seq, rtt_ms, uplink_kbps, sent, received }));
    }
  });
}

/** One video transceiver, and a function that takes its next second's stats. */
function camera(names: Labels = labels, kind = "video") {
  const only = transceiver("0", kind);
  const errors: unknown[] = [];
  const sampler = new Sampler(connection([only]), names, (error) => errors.push(error));
  const next = (...stats: Stat[]) => plain(sampler.sample(snapshot(stats), 1000));
  next();
  return { only, next, errors, sampler };
}

const outbound = (id: string, fields: object): Stat => ({ id, type: "outbound-rtp", mid: "0", ...fields });
const inbound = (id: string, fields: object): Stat => ({ id, type: "inbound-rtp", mid: "0", ...fields });
const feedback = (localId: string, packetsLost: number): Stat => ({
  id: `remote-${localId}`,
  type: "remote-inbound-rtp",
  localId,
  packetsLost,
});
const sent = (fields: object) => [{ track: "track-0", kind: "video", ...fields }];
const received = (fields: object) => sent({ from: "u-1", ...fields });

test("the totals of a call that is under way are not one second's", () => {
  const sampler = new Sampler(connection([transceiver("0", "video")]), labels, assert.ifError);
  const at = (packetsReceived: number) => snapshot([inbound("a", { packetsReceived })]);
  assert.deepEqual(sampler.sample(at(9000), 1000), {});
  assert.equal(sampler.sample(at(9075), 1000).received?.[0]?.packets, 75);
  const uncounted = { sent: [], received: received({}) };
  assert.deepEqual(plain(sampler.sample(undefined, 1000)), uncounted);
  assert.deepEqual(plain(sampler.sample(at(9225), 1000)), uncounted, "two seconds' change is not one's either");
});

test("simulcast layers add up, but for frames", () => {
  const media = camera().next(
    outbound("low", { packetsSent: 20, bytesSent: 12_500, framesEncoded: 15, qualityLimitationReason: "none" }),
    outbound("mid", { packetsSent: 60, bytesSent: 50_000, framesEncoded: 30, qualityLimitationReason: "cpu" }),
    outbound("high", { packetsSent: 0, bytesSent: 0, framesEncoded: 0, active: false }),
    feedback("low", 1),
    feedback("mid", 4),
  );
  assert.deepEqual(media.sent, sent({ packets: 80, lost: 5, frames: 30, kbps: 500, limited: "cpu" }));
});

test("a stream that starts again counts from zero", () => {
  const { next } = camera();
  next(
    inbound("a", { packetsReceived: 9000, packetsLost: 70 }),
    outbound("b", { packetsSent: 900 }),
    feedback("b", 80),
  );
  const media = next(
    inbound("a", { packetsReceived: 40, packetsLost: 1 }),
    outbound("b", { packetsSent: 30 }),
    feedback("b", 0),
  );
  assert.deepEqual(media.received, received({ packets: 40, lost: 1 }));
  assert.deepEqual(media.sent, sent({ packets: 30 }));
});

test("one counter that falls is unknown, unless it is loss", () => {
  const { next } = camera();
  next(inbound("a", { packetsReceived: 9000, packetsLost: 70, totalFreezesDuration: 31 }));
  const media = next(inbound("a", { packetsReceived: 9075, packetsLost: 10, totalFreezesDuration: 30 }));
  assert.deepEqual(media.received, received({ packets: 75, lost: -60 }));
});

test("a stream that vanishes and returns does not book its totals again", () => {
  const { next } = camera();
  next(inbound("a", { totalFreezesDuration: 31 }));
  assert.deepEqual(next().received, []);
  assert.deepEqual(next(inbound("a", { totalFreezesDuration: 31 })).received, received({}));
  assert.deepEqual(next(inbound("a", { totalFreezesDuration: 31.5 })).received, received({ freeze_ms: 500 }));
});

test("after a switch of SSRC the old stream's silence is not booked", () => {
  const { next } = camera(labels, "audio");
  const old = (concealedSamples: number) =>
    inbound("old", { packetsReceived: 500, lastPacketReceivedTimestamp: 1, concealedSamples });
  next(old(0));
  const media = next(
    inbound("new", { packetsReceived: 50, lastPacketReceivedTimestamp: 2, concealedSamples: 0 }),
    old(48e3),
  );
  assert.deepEqual(media.received, received({ kind: "audio", packets: 50, concealed_ms: 0 }));
});

test("concealment follows the codec's sample rate", () => {
  for (const [mimeType, ms] of [["audio/PCMU", 200] as const, ["audio/G722", 100] as const]) {
    const media = camera(labels, "audio").next(
      inbound("a", { codecId: "c", concealedSamples: 2400, silentConcealedSamples: 800 }),
      { id: "c", type: "codec", mimeType, clockRate: 8000 },
    );
    assert.deepEqual(media.received, received({ kind: "audio", concealed_ms: ms, silent_concealed_ms: ms / 2 }));
  }
});

test("absent and senseless numbers stay absent", () => {
  const media = camera().next(inbound("a", { packetsReceived: 70, packetsLost: NaN, jitter: "1", freezeCount: 1e15 }));
  assert.deepEqual(media, { sent: [], received: received({ packets: 70 }) });
});

test("a browser with no mid and no transport", () => {
  const media = camera().next(
    { id: "in", type: "inbound-rtp", trackIdentifier: "in-0", packetsReceived: 70 },
    { id: "other", type: "inbound-rtp", trackIdentifier: "in-9", packetsReceived: 5 },
    { id: "out", type: "outbound-rtp", kind: "video", packetsSent: 60 },
    { id: "used", type: "candidate-pair", selected: true, bytesSent: 12_500, currentRoundTripTime: 0.04 },
    { id: "spare", type: "candidate-pair", selected: false, bytesSent: 100, currentRoundTripTime: 0.9 },
  );
  const expected = { rtt_ms: 40, uplink_kbps: 100, sent: sent({ packets: 60 }), received: received({ packets: 70 }) };
  assert.deepEqual(media, expected);
});

test("Firefox's round trip also comes from the relay's fresh reports", () => {
  const { next } = camera();
  const pair = { id: "pair", type: "candidate-pair", selected: true, currentRoundTripTime: 0.03 };
  const feedback = { id: "rr", type: "remote-inbound-rtp", roundTripTime: 0.63, roundTripTimeMeasurements: 7 };
  assert.equal(next(pair, feedback).rtt_ms, 630);
  assert.equal(next(pair, feedback).rtt_ms, 30);
});

test("every way in which only the user switches a camera off is a mute", () => {
  const on = outbound("a", { active: true });
  const ways: Record<string, (only: ReturnType<typeof transceiver>) => unknown> = {
    disabled: ({ sender }) => Object.assign(sender.track ?? {}, { enabled: false }),
    stopped: ({ sender }) => Object.assign(sender.track ?? {}, { readyState: "ended" }),
    replaced: ({ sender }) => (sender.track = null),
    renegotiated: (only) => (only.currentDirection = "recvonly"),
  };
  for (const [name, switchOff] of Object.entries(ways)) {
    const { only, next } = camera();
    assert.deepEqual(next(on).sent, sent({}));
    switchOff(only);
    assert.deepEqual(next(on).sent, sent({ muted: true }), name);
    assert.deepEqual(next().sent, sent({ muted: true }), `${name}, and gone from the stats`);
  }
  assert.deepEqual(camera().next({ ...on, active: false }).sent, sent({ limited: "other" }));
});

test("a stop that is not answered has no counts, and is no mute or hang-up, as an app that gives up does it too", () => {
  const { only, next, sampler } = camera();
  next(outbound("a", {}));
  Object.assign(only, { direction: "stopped" });
  assert.deepEqual(next(outbound("a", { packetsSent: 0, framesEncoded: 0 })).sent, sent({}));
  assert.deepEqual(sampler.farewell(), {});
});

test("labels say what the browser cannot know", () => {
  const { next } = camera({
    sent: () => ({ track: "slides", kind: "screen", muted: true }),
    received: () => ({ track: "cam", from: "u-2", paused: true }),
  });
  assert.deepEqual(next(outbound("a", {}), inbound("b", {})), {
    sent: [{ track: "slides", kind: "screen", muted: true }],
    received: [{ track: "cam", from: "u-2", kind: "video", paused: true }],
  });
});

test("a label that the server would refuse costs only its own track", () => {
  const bad = [{ track: "" }, { track: "é".repeat(65) }, { track: 7 }, { track: "cam", kind: "film" }];
  for (const label of bad) {
    const { next, errors } = camera({ ...labels, sent: () => label as { track: string } });
    assert.deepEqual(next(outbound("a", {}), inbound("b", {})), { sent: [], received: received({}) });
    assert.equal(errors.length, 1);
  }
});
