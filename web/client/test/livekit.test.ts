// The real livekit-client joins, reconnects and pauses here. Only its signalling and the browser are stand-ins.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { DisconnectReason, JoinResponse, SignalResponse, TrackSource, TrackType } from "@livekit/protocol";
import { LocalTrackPublication, LocalVideoTrack, Room, Track, TrackEvent, setLogLevel } from "livekit-client";
import { type LiveKitOptions, watch } from "../src/livekit.js";
import { signal, standInForSignalling, subscribeToHost } from "./livekitserver.js";
import { snapshot } from "./peer.js";
import { Peer, installWebRTC, mediaTrack } from "./sdkpeer.js";
import { World } from "./world.js";

setLogLevel("silent");

const CAMERA = { sid: "TR_cam", type: TrackType.VIDEO, source: TrackSource.CAMERA };
const SCREEN = { sid: "TR_screen", type: TrackType.VIDEO, source: TrackSource.SCREEN_SHARE };

function call(t: TestContext, options: Partial<LiveKitOptions> = {}, onPage = false) {
  const world = new World(t);
  installWebRTC();
  // LiveKit would take the test's bare document for a whole browser.
  const { document } = globalThis;
  Reflect.deleteProperty(globalThis, "document");
  t.mock.method(globalThis, "setInterval", () => 0);
  const room = new Room({ adaptiveStream: true, dynacast: true, singlePeerConnection: false });
  const server = { nodeId: "ND_first", up: true };
  standInForSignalling(t, () => {
    if (!server.up) return Promise.reject(new Error("the server is down"));
    return Promise.resolve(
      new JoinResponse({
        subscriberPrimary: true,
        participant: { sid: "PA_anna", identity: "u-anna" },
        otherParticipants: [{ sid: "PA_host", identity: "u-host", tracks: [CAMERA, SCREEN] }],
        serverInfo: { version: "1.13.11", region: "fra", nodeId: server.nodeId },
      }),
    );
  });
  const onError = (problem: (typeof world.problems)[0]) => world.problems.push(problem);
  if (onPage) Object.assign(globalThis, { document });
  watch(room, { urls: ["https://a.test"], token: "good", onError, ...options });
  Reflect.deleteProperty(globalThis, "document");

  const connect = () => Promise.all([room.connect("ws://livekit.test", "token"), world.pass(500)]);
  /** The newest report after some seconds. */
  const after = async (seconds: number) => {
    await world.pass(seconds * 1000);
    return world.reports.at(-1) ?? assert.fail("no report");
  };
  const subscribe = (sid: string) => subscribeToHost(room, Peer.made.at(-1) as Peer, "video", sid);
  const send = (media: MediaStreamTrack) => (Peer.made.at(-2) as Peer).carry("video", media).sender;
  const publish = () => {
    const media = mediaTrack("video");
    const track = Object.assign(new LocalVideoTrack(media), { codec: "vp9", sender: send(media) });
    Reflect.set(track, "encodings", track.sender.getParameters().encodings);
    const publication = new LocalTrackPublication(Track.Kind.Video, { ...CAMERA, sid: "TR_own" } as never, track);
    room.localParticipant.trackPublications.set(publication.trackSid, publication);
    return track;
  };
  return { world, room, server, connect, after, subscribe, publish, send };
}

/** What the server tells dynacast of a codec. */
const wanted = (codec: string, enabled: boolean) => ({ codec, qualities: [{ quality: 0, enabled }] }) as never;

test("a room's tracks are named as their other end names them", async (t) => {
  const { world, connect, after, subscribe, publish } = call(t);
  await connect();
  subscribe("TR_cam");
  subscribe("TR_screen");
  publish();
  const { relay, sent, received } = await after(3);
  assert.equal(relay, "ND_first");
  assert.deepEqual(sent, [{ track: "TR_own", kind: "video", packets: 50 }]);
  assert.deepEqual(received, [
    { track: "TR_cam", from: "u-host", kind: "video", packets: 50 },
    { track: "TR_screen", from: "u-host", kind: "screen", packets: 50 },
  ]);
  assert.deepEqual(world.problems, []);
});

test("a tile that adaptive stream finds hidden is paused, and one that the server starves is not", async (t) => {
  const { connect, after, subscribe } = call(t);
  await connect();
  const { track } = subscribe("TR_cam");
  const paused = async () => (await after(3)).received?.map((one) => !!one.paused);
  track?.emit(TrackEvent.VisibilityChanged, false, track);
  assert.deepEqual(await paused(), [true]);
  track?.emit(TrackEvent.VisibilityChanged, true, track);
  track?.setStreamState(Track.StreamState.Paused);
  assert.deepEqual(await paused(), [false]);
});

test("a track that dynacast stops is limited, and only the user mutes it", async (t) => {
  const { connect, after, publish } = call(t);
  await connect();
  const track = publish();
  const state = async () => (await after(3)).sent?.map(({ limited, muted }) => ({ limited, muted }));
  await track.setPublishingCodecs([wanted("vp9", false)]);
  assert.deepEqual(await state(), [{ limited: "other", muted: undefined }]);
  await track.setPublishingCodecs([wanted("vp9", true)]);
  track.isMuted = true;
  assert.deepEqual(await state(), [{ limited: undefined, muted: true }]);
});

test("a track that has gone over to its backup codec is reported once, and as flowing", async (t) => {
  const { connect, after, publish, send } = call(t);
  await connect();
  const track = publish();
  const mediaStreamTrack = mediaTrack("video");
  track.simulcastCodecs.set("vp8", { codec: "vp8", mediaStreamTrack, sender: send(mediaStreamTrack) } as never);
  await track.setPublishingCodecs([wanted("vp9", false), wanted("vp8", true)]);
  assert.deepEqual((await after(4)).sent, [{ track: "TR_own", kind: "video", packets: 50 }]);
});

test("a full reconnect is followed to the new server, and is no mute", async (t) => {
  const { world, room, server, connect, after, subscribe, publish } = call(t);
  await connect();
  const camera = publish();
  await after(3);
  // LiveKit restarts the camera before it publishes it again.
  t.mock.method(room.localParticipant, "republishAllTracks", () =>
    Promise.resolve().then(() => camera.mediaStreamTrack.stop()),
  );
  server.nodeId = "ND_second";
  room.engine.reconnect();
  await after(5);
  assert.equal(room.state, "connected");
  assert.equal(room.serverInfo?.nodeId, "ND_first");
  subscribe("TR_cam");
  const { relay, received } = await after(3);
  assert.equal(relay, "ND_second");
  assert.deepEqual(received, [{ track: "TR_cam", from: "u-host", kind: "video", packets: 50 }]);
  assert.ok(world.reports.every(({ sent, last }) => !last && !sent?.some(({ muted }) => muted)));
  assert.deepEqual(world.problems, []);
});

test("the session outlasts a first connect that fails, and ends with the room", async (t) => {
  const { world, room, server, connect, after } = call(t, { relay: (at) => `${at.region}-${at.nodeId}` });
  server.up = false;
  await assert.rejects(connect());
  await after(3);
  server.up = true;
  await connect();
  assert.equal((await after(3)).relay, "fra-ND_first");
  await Promise.all([room.disconnect(), world.pass(500)]);
  assert.equal((await after(3)).last, true);
  assert.deepEqual(world.problems, []);
});

test("a sender's mute is not the viewer's pause", async (t) => {
  const { world, connect, after, subscribe } = call(t);
  await connect();
  const { track } = subscribe("TR_cam");
  track?.setMuted(true);
  await after(3);
  assert.ok(world.reports.every(({ received }) => !received?.some((one) => one.paused ?? one.was_paused)));
  track?.emit(TrackEvent.VisibilityChanged, false, track);
  assert.equal((await after(2)).received?.[0]?.paused, true);
});

test("sound that stops being played is a fault only while the app has it attached", async (t) => {
  const { connect, after, subscribe } = call(t);
  await connect();
  const { track } = subscribe("TR_cam");
  let packetsReceived = 0;
  const read = () => [
    { id: "in", type: "inbound-rtp", mid: "0", packetsReceived: ++packetsReceived, totalSamplesReceived: 960 },
  ];
  (Peer.made.at(-1) as Peer).getStats = () => Promise.resolve(snapshot(read()));
  assert.equal((await after(3)).received?.[0]?.unplayed, undefined);
  track?.attachedElements.push({} as HTMLMediaElement);
  assert.equal((await after(3)).received?.[0]?.unplayed, true);
});

/** A hidden tile is shown, and neither a packet of it nor a pong has come yet. */
async function showTile(t: TestContext) {
  const { world, room, connect, after, subscribe } = call(t);
  await connect();
  const { track } = subscribe("TR_cam");
  const link = { heard: true, served: false };
  let [bytesReceived, packetsReceived] = [0, 0];
  const read = () => [
    { id: "link", type: "transport", bytesReceived: (bytesReceived += Number(link.heard)) },
    { id: "in", type: "inbound-rtp", mid: "0", packetsReceived: (packetsReceived += Number(link.served)) },
  ];
  (Peer.made.at(-1) as Peer).getStats = () => Promise.resolve(snapshot(read()));
  const pings: number[] = [];
  t.mock.method(room.engine.client, "sendPing", () => Promise.resolve(pings.push(Date.now())));
  track?.emit(TrackEvent.VisibilityChanged, false, track);
  await after(3);
  track?.emit(TrackEvent.VisibilityChanged, true, track);
  const tile = async () => {
    const { packets, paused, was_paused } = (await after(3)).received?.[0] ?? assert.fail("no tile");
    assert.deepEqual([paused, was_paused, world.problems], [undefined, undefined, []]);
    return packets;
  };
  const pong = (pingedAt = NaN) => {
    const value = { lastPingTimestamp: BigInt(pingedAt), timestamp: BigInt(Date.now()) };
    signal(room, new SignalResponse({ message: { case: "pongResp", value } }));
  };
  return { link, pings, tile, pong };
}

test("a tile has no counts until the server has the request for it", async (t) => {
  const { pings, tile, pong } = await showTile(t);
  const earlier = Date.now() - 1000;
  assert.equal(await tile(), undefined);
  pong(earlier);
  assert.equal(await tile(), undefined);
  assert.equal(pings.length, 1);
  pong(pings[0]);
  assert.equal(await tile(), 0);
});

test("an unanswered request hides neither an outage nor packets that come", async (t) => {
  const { link, tile } = await showTile(t);
  link.heard = false;
  assert.equal(await tile(), 0);
  link.heard = link.served = true;
  assert.equal(await tile(), 1);
});

for (const [reason, connection] of [
  ["SERVER_SHUTDOWN", "failed"],
  ["STATE_MISMATCH", "failed"],
  [undefined, "failed"],
  ["CLIENT_INITIATED", undefined],
  ["DUPLICATE_IDENTITY", undefined],
  ["PARTICIPANT_REMOVED", undefined],
  ["ROOM_DELETED", undefined],
  ["ROOM_CLOSED", undefined],
] as const) {
  test(`a disconnection for ${reason ?? "no reason"} is ${connection ? "a" : "no"} failure`, async (t) => {
    const { room, connect, after, publish } = call(t);
    await connect();
    publish();
    await after(3);
    t.mock.method(room.localParticipant, "unpublishTrack", () => Promise.resolve());
    room.engine.emit("disconnected", reason && (DisconnectReason[reason] as never));
    const last = await after(3);
    assert.deepEqual([last.last, last.connection, last.relay, last.sent], [true, connection, "ND_first", undefined]);
  });
}

test("a page that goes into the back-forward cache posts its last report at once", async (t) => {
  const { world, connect, after } = call(t, {}, true);
  await connect();
  await after(3);
  world.hidePage(true);
  assert.equal((await after(0)).last, true);
});

for (const [name, mutedAfterMs, expected] of [
  ["a lost camera that LiveKit mutes has failed", 200, "source_failed"],
  ["a lost camera that the user later switches off is muted", 5000, "muted"],
  ["a muted camera that is unplugged stays muted", -200, "muted"],
] as const) {
  test(name, async (t) => {
    const { connect, after, publish } = call(t);
    await connect();
    const camera = publish();
    const unplug = () =>
      Object.assign(camera.mediaStreamTrack, { readyState: "ended" }).dispatchEvent(new Event("ended"));
    setTimeout(unplug, 3000);
    setTimeout(() => void camera.mute(), 3000 + mutedAfterMs);
    assert.deepEqual((await after(12)).sent, [{ track: "TR_own", kind: "video", packets: 50, [expected]: true }]);
  });
}

test("a camera that the system withholds has failed, also once LiveKit has taken it off its sender", async (t) => {
  const { connect, after, publish } = call(t);
  await connect();
  const camera = publish();
  Object.assign(camera.mediaStreamTrack, { muted: true });
  await after(5);
  Object.assign(camera.sender, { track: null });
  assert.equal((await after(3)).sent?.[0]?.source_failed, true);
  await camera.mute();
  assert.equal((await after(3)).sent?.[0]?.muted, true);
});

const ownCamera = (room: Room) => room.localParticipant.trackPublications.get("TR_own")?.track;
const owners: Record<string, (room: Room) => object | undefined> = {
  codec: ownCamera,
  simulcastCodecs: ownCamera,
  subscribedCodecs: ownCamera,
  client: (room) => room.engine,
  engine: (room) => room,
  pcManager: (room) => room.engine,
  latestJoinResponse: (room) => room.engine,
  publisher: (room) => room.engine.pcManager,
  subscriber: (room) => room.engine.pcManager,
  _pc: (room) => room.engine.pcManager?.subscriber,
  receiver: (room) => room.remoteParticipants.get("u-host")?.trackPublications.get("TR_cam")?.track,
};
for (const [field, ownerIn] of Object.entries(owners)) {
  test(`a version without ${field} is told once, by name`, async (t) => {
    const { world, room, connect, after, subscribe, publish } = call(t);
    await connect();
    const camera = publish();
    await camera.setPublishingCodecs([wanted("vp9", true)]);
    camera.simulcastCodecs.set("vp8", { codec: "vp8", mediaStreamTrack: mediaTrack("video") } as never);
    subscribe("TR_cam");
    Reflect.deleteProperty(ownerIn(room) ?? {}, field);
    await after(3);
    const message = `Error: this livekit-client has no "${field}" where Freezeframe reads it: use version 2.26.3`;
    assert.deepEqual(world.problems, [{ code: "app", message, fatal: false }]);
  });
}
