// The page's code runs on LiveKit's real packages. Only the LiveKit server and the browser are stand-ins.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { type RequestListener, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import {
  JoinResponse,
  ListParticipantsResponse,
  ListRoomsResponse,
  ParticipantInfo,
  TrackInfo,
  TrackSource,
  TrackType,
  WebhookEvent,
} from "@livekit/protocol";
import { LocalAudioTrack, LocalTrackPublication, LocalVideoTrack, type Room, setLogLevel } from "livekit-client";
import { AccessToken, TokenVerifier } from "livekit-server-sdk";
import { standInForSignalling, subscribeToHost } from "../livekitserver.js";
import { Peer, installWebRTC, mediaTrack } from "../sdkpeer.js";
import { Trial, block, evaluate, replay } from "./trial.js";

setLogLevel("silent");

const PAGE = "livekit.md";
const ROOM = "7731";
/** Its server has crashed, and that must not keep the backend from the other rooms. */
const DEAD_ROOM = "on-a-dead-server";
/** A trial takes the global one away. */
const { fetch } = globalThis;
const [LIVEKIT_KEY, LIVEKIT_SECRET] = ["key", "the secret of the stand-in for LiveKit"];
const HOSTS_TRACKS = {
  audio: new TrackInfo({ sid: "TR_mic", type: TrackType.AUDIO, source: TrackSource.MICROPHONE }),
  video: new TrackInfo({ sid: "TR_cam", type: TrackType.VIDEO, source: TrackSource.CAMERA }),
};

interface Backend {
  join: (room: string, person: { id: string; name: string; role: string }) => Promise<unknown>;
  onWebhook: (body: string, authorization: string) => Promise<void>;
}

/** Admits those who have a valid token, lists them to the backend, and signs webhooks. */
async function startLiveKit(t: TestContext) {
  const present = new Map<string, ParticipantInfo>();
  standInForSignalling(t, async (token) => {
    const { sub = "", attributes, video } = await new TokenVerifier(LIVEKIT_KEY, LIVEKIT_SECRET).verify(token);
    assert.deepEqual(video, { room: ROOM, roomJoin: true });
    const tracks = sub === "u-host" ? Object.values(HOSTS_TRACKS) : [];
    const participant = new ParticipantInfo({ sid: sub.replace("u-", "PA_"), identity: sub, attributes, tracks });
    const otherParticipants = [...present.values()];
    present.set(sub, participant);
    const serverInfo = { version: "1.13.11", nodeId: "ND_first" };
    return new JoinResponse({ participant, otherParticipants, serverInfo });
  });
  const serve: RequestListener = (request, response) => {
    const answer = {
      "/twirp/livekit.RoomService/ListRooms": new ListRoomsResponse({ rooms: [{ name: DEAD_ROOM }, { name: ROOM }] }),
      "/twirp/livekit.RoomService/ListParticipants": new ListParticipantsResponse({
        participants: [...present.values()],
      }),
    }[request.url ?? ""];
    response.statusCode = answer ? 200 : 404;
    response.setHeader("Content-Type", "application/json").setHeader("Connection", "close");
    response.end(answer?.toJsonString());
  };
  const api = createServer((request, response) => {
    void text(request).then((body) => {
      if (body.includes(DEAD_ROOM)) response.writeHead(503, { Connection: "close" }).end();
      else serve(request, response);
    });
  });
  await once(api.listen(0, "127.0.0.1"), "listening");
  t.after(() => api.close());

  async function webhook(
    name: string,
    participant: ParticipantInfo | undefined,
    seconds: number,
  ): Promise<[string, string]> {
    const event = { event: `participant_${name}`, room: { name: ROOM }, participant };
    const body = new WebhookEvent({ ...event, createdAt: BigInt(seconds) }).toJsonString();
    const signature = new AccessToken(LIVEKIT_KEY, LIVEKIT_SECRET);
    signature.sha256 = createHash("sha256").update(body).digest("base64");
    return [body, await signature.toJwt()];
  }
  return { LIVEKIT_URL: `ws://127.0.0.1:${(api.address() as AddressInfo).port}`, present, webhook };
}

function publish(room: Room, peer: Peer, kind: string, info: TrackInfo): void {
  const media = mediaTrack(kind);
  const track = kind === "audio" ? new LocalAudioTrack(media) : new LocalVideoTrack(media);
  track.sender = peer.carry(kind, media).sender;
  room.localParticipant.trackPublications.set(info.sid, new LocalTrackPublication(track.kind, info as never, track));
}

test("the code of the LiveKit page leads to a verdict, and registers who has left", async (t) => {
  const trial = new Trial(t);
  const { FREEZEFRAME, ...backend } = await trial.backend();
  const register = t.mock.fn(backend.register);
  installWebRTC();
  t.mock.method(globalThis, "setInterval", () => 0);
  // The SDK gives a request ten real seconds, which a stalled machine may exceed.
  t.mock.method(AbortSignal, "timeout", () => t.signal);
  const { LIVEKIT_URL, present, webhook } = await startLiveKit(t);
  // The page's timer is fired by hand, as a look takes real time.
  const timer = t.mock.fn<(look: () => Promise<void>, ms: number) => void>();
  const { join, onWebhook } = await evaluate<Backend>(
    `${block(PAGE, "function join")}\n${block(PAGE, "function onWebhook")}`,
    { register, setTimeout: timer, LIVEKIT_URL, LIVEKIT_KEY, LIVEKIT_SECRET },
    "{ join, onWebhook }",
  );

  async function enter(id: string, name: string, role: string) {
    const tokens = await trial.wait(`the tokens of ${name}`, join(ROOM, { id, name, role }));
    const app = evaluate<Room>(block(PAGE, "room.connect"), { tokens, FREEZEFRAME, LIVEKIT_URL }, "room");
    const room = await trial.wait(`the app of ${name}`, app);
    return { room, peer: Peer.made.at(-1) as Peer };
  }
  const host = await enter("u-host", "Ines Costa", "host");
  const anna = await enter("u-anna", "Anna Kowalska", "viewer");
  for (const [kind, info] of Object.entries(HOSTS_TRACKS)) {
    publish(host.room, host.peer, kind, info);
    subscribeToHost(anna.room, anna.peer, kind, info.sid);
  }
  replay(host.peer, "sender");
  replay(anna.peer, "viewer");
  await trial.playCall();
  await trial.expectVerdict(PAGE);

  await trial.wait("the disconnects", Promise.all([host.room.disconnect(), anna.room.disconnect()]));
  const known = new Map(present);
  /** Sends a webhook, and returns its time as the page rounds it. */
  async function tell(event: string, identity: string) {
    const seconds = Math.floor(Date.now() / 1000);
    await trial.wait("the webhook", onWebhook(...(await webhook(event, known.get(identity), seconds))));
    return seconds * 1000 + 999;
  }

  async function passMinutes(minutes: number) {
    for (const until = Date.now() + minutes * 60_000; Date.now() < until;) {
      const [look, ms] = timer.mock.calls.at(-1)?.arguments ?? assert.fail("the page never looks at the rooms");
      await trial.pass(ms);
      await trial.wait("a look at the rooms", look());
    }
  }
  const leftAt = async (identity: string) => (await trial.stayOf(identity)).left_at ?? 0;

  // Both make a full reconnect, and the host's webhooks come out of order.
  await tell("joined", "u-host");
  await tell("left", "u-host");
  await tell("left", "u-anna");
  await tell("joined", "u-anna");
  // Anna is then cut off again and again, so that she is absent whenever the backend looks.
  present.delete("u-anna");
  for (let minute = 0; minute < 8; minute++) {
    await tell("left", "u-anna");
    await passMinutes(1);
    await tell("joined", "u-anna");
  }
  const gone = await tell("left", "u-anna");
  await passMinutes(7);
  assert.equal(await leftAt("u-anna"), gone);
  const early = register.mock.calls.filter(({ arguments: [, { left_at = Infinity }] }) => left_at < gone);
  assert.equal(early.length, 0);
  assert.equal(await leftAt("u-host"), 0);

  // Her laptop had only slept, and she owes reports again.
  const woke = Date.now();
  await tell("joined", "u-anna");
  assert.ok((await leftAt("u-anna")) >= woke + 86_400_000);

  // LiveKit drops the webhooks of the host's crash, and of the host's return.
  const crashed = Date.now();
  present.delete("u-host");
  await passMinutes(8);
  const noticed = await leftAt("u-host");
  assert.ok(noticed >= crashed && noticed < Date.now() - 360_000, `the host left at ${noticed}, not ${crashed}`);
  present.set("u-host", known.get("u-host") ?? assert.fail());
  await passMinutes(1);
  assert.ok((await leftAt("u-host")) > Date.now());
});

for (const [name, answer] of Object.entries<RequestListener>({
  "never answers": () => undefined,
  "asks for an hour's patience": (_, response) => response.writeHead(503, { "Retry-After": "3600" }).end(),
})) {
  test(`a node that ${name} keeps nobody out of the call`, { timeout: 120_000 }, async (t) => {
    const node = createServer(answer);
    await once(node.listen(0, "127.0.0.1"), "listening");
    t.after(() => node.close().closeAllConnections());
    const FREEZEFRAME = `http://127.0.0.1:${(node.address() as AddressInfo).port}`;
    const error = t.mock.fn<(cause: Error) => void>();
    const { join } = await evaluate<Backend>(
      `${block("integration.md", "function register")}\n${block(PAGE, "function join")}`,
      { fetch, console: { error }, FREEZEFRAME, BACKEND_KEY: "key", LIVEKIT_KEY, LIVEKIT_SECRET },
      "{ join }",
    );
    const tokens = (await join(ROOM, { id: "u-anna", name: "Anna", role: "viewer" })) as Record<string, unknown>;
    assert.deepEqual([typeof tokens.livekit, tokens.freezeframe], ["string", undefined]);
    assert.match(String(error.mock.calls[0]?.arguments[0]), /aborted/);
    // With the session among her attributes, the backend would later send a left_at that revises final verdicts.
    const { attributes } = await new TokenVerifier(LIVEKIT_KEY, LIVEKIT_SECRET).verify(String(tokens.livekit));
    assert.equal(attributes?.freezeframe, undefined);
  });
}
