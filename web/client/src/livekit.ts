// Reports on a LiveKit room.
//
// LiveKit hides its peer connections, and replaces them, or its whole engine, when it reconnects. No public event tells.
// So the connections, the tracks and the server are looked up afresh ten times a second.

import type { LocalTrackPublication, RemoteTrackPublication, Room } from "livekit-client";
import { type Kind, type Options, Session } from "./index.js";
import { reader } from "./shape.js";

const read = reader("livekit-client", "2.26.3");

/**
 * The values of DisconnectReason by which the user or the platform ends a stay on purpose. Any other is a failure.
 * They are spelled out because this module imports only types from LiveKit.
 */
const DELIBERATE = Object.values({
  CLIENT_INITIATED: 1,
  DUPLICATE_IDENTITY: 2,
  PARTICIPANT_REMOVED: 4,
  ROOM_DELETED: 5,
  ROOM_CLOSED: 10,
});

export interface Server {
  nodeId: string;
  region: string;
}

export interface LiveKitOptions extends Omit<Options, "relay"> {
  /** Names the server that the room is on now. The default is its nodeId, which is new at each start of a server. */
  relay?: (server: Server) => string | undefined;
}

/** The private parts of LiveKit's RTCEngine. */
interface Engine {
  client: Signalling;
  pcManager?: { mode: string; publisher: Transport; subscriber?: Transport };
  latestJoinResponse?: { serverInfo?: Server };
}

interface Signalling {
  sendPing: () => Promise<unknown>;
  /** The server's time in the latest pong, and how many ms ago its ping had been sent when it came. */
  lastPongTimestamp?: string;
  rtt: number;
}

interface Transport {
  _pc: RTCPeerConnection | null;
}

/** The private parts of a LocalTrack. Only video has codecs. */
interface Sending {
  kind: string;
  sender?: RTCRtpSender;
  codec?: string;
  /** The second encoding of a track, for viewers that cannot play its own codec. */
  simulcastCodecs?: Map<string, { sender?: RTCRtpSender }>;
  /** What dynacast last heard from the server. */
  subscribedCodecs?: { codec: string; qualities: { enabled: boolean }[] }[];
}

/** Reports on a room, connected or not yet, through every reconnect. The session closes when the room is left. */
export function watch(room: Room, options: LiveKitOptions): Session {
  const senders = new Map<RTCRtpSender | undefined, { publication: LocalTrackPublication; replaced: boolean }>();
  const receivers = new Map<RTCRtpReceiver | undefined, { publication: RemoteTrackPublication; from: string }>();
  const engine = () => read(room, "engine") as unknown as Engine | undefined;
  const isIn = (...states: `${Room["state"]}`[]) => states.includes(room.state);
  const isJoined = () => !isIn("disconnected", "connecting");
  const requests = new Requests(() => {
    const now = engine();
    return now && read(now, "client");
  });
  let wasJoined = isJoined();
  let server: Server | undefined;

  // room.serverInfo is set at the first join only, and would go on naming a server that has died.
  function currentServer(): Server | undefined {
    const now = engine();
    const joined = now && read(now, "latestJoinResponse");
    return joined && read(joined, "serverInfo");
  }

  function connections(): RTCPeerConnection[] {
    const now = engine();
    // An engine has no such field until it first connects.
    const manager = now && (isIn("connected") ? read(now, "pcManager") : now.pcManager);
    if (!manager) return [];
    const isSingle = read(manager, "mode") === "publisher-only";
    const transports = [read(manager, "publisher"), isSingle ? undefined : read(manager, "subscriber")];
    return transports.flatMap((transport) => (transport && read(transport, "_pc")) ?? []);
  }

  /** Makes each label one look-up, however many people the room has. */
  function index(): void {
    senders.clear();
    receivers.clear();
    for (const publication of room.localParticipant.trackPublications.values()) {
      const track = publication.track as Sending | undefined;
      if (!track) continue;
      const backups = track.kind === "video" ? read(track, "simulcastCodecs") : undefined;
      // The fields that tell of codecs need not exist until a track has a second one.
      const replaced = !!backups?.size && isReplaced(track, read(track, "codec"));
      senders.set(read(track, "sender"), { publication, replaced });
      for (const [codec, { sender }] of backups ?? []) {
        senders.set(sender, { publication, replaced: isReplaced(track, codec) });
      }
    }
    for (const { identity, trackPublications } of room.remoteParticipants.values()) {
      for (const publication of trackPublications.values()) {
        if (publication.track) receivers.set(read(publication.track, "receiver"), { publication, from: identity });
      }
    }
  }

  /** The last report still names the server, which may be what has thrown her out. */
  function relay(): string | undefined {
    if (isJoined()) server = currentServer();
    return server && (options.relay ? options.relay(server) : read(server, "nodeId"));
  }

  function end(failed: boolean): void {
    // A first connect() that fails may be tried again, and does not end the stay.
    if (!wasJoined) return;
    page.removeEventListener?.("pagehide", onPageHide);
    // The tracks that LiveKit has stopped on its way out must not be reported as muted.
    senders.clear();
    void session.abort(failed);
  }

  // LiveKit leaves the room even if the page goes into the back-forward cache, but the page may freeze before it says so.
  // This listener comes before the session's own, which then posts the last report.
  const page: Partial<EventTarget> = globalThis;
  const onPageHide = () => end(false);
  page.addEventListener?.("pagehide", onPageHide);
  room.on("connected", () => (wasJoined = true));
  room.on("disconnected", (reason) => end(!DELIBERATE.includes(reason ?? 0)));

  const session = new Session({ ...options, relay });
  session.follow(
    () => {
      index();
      return connections();
    },
    {
      reconnects: true,
      sent({ sender }) {
        const found = senders.get(sender);
        if (!found) return undefined;
        const { publication, replaced } = found;
        return { ...nameOf(publication), muted: read(publication, "isMuted") || replaced, mutesOnFailure: true };
      },
      received({ receiver }) {
        const found = receivers.get(receiver);
        if (!found) return undefined;
        const { publication, from } = found;
        // isEnabled is false while adaptive stream finds the tile hidden, and after setEnabled(false).
        // A pause that the server makes for want of bandwidth is left out: the viewer sees that as a freeze.
        const paused = !read(publication, "isEnabled");
        // LiveKit disables the track of a muted sender, and in an outage it does not learn that the mute is over.
        const senderMuted = publication.track && read(publication.track, "isMuted");
        const detached = publication.track && !read(publication.track, "attachedElements").length;
        const requested = requests.follow(publication, paused);
        return { ...nameOf(publication), from, paused, senderMuted, detached, requested };
      },
    },
  );
  return session;
}

/**
 * Knows which tiles are shown again without the server having heard of it. LiveKit does not answer that request.
 * But signalling keeps its order, so the pong to a later ping shows that the request has arrived.
 */
class Requests {
  private readonly hidden = new WeakSet<RemoteTrackPublication>();
  private readonly unanswered = new WeakMap<RemoteTrackPublication, { at: number; pong?: string }>();

  constructor(private readonly signalling: () => Signalling | undefined) {}

  /** Notes a tile's state, and returns whether a request for it is unanswered. */
  follow(tile: RemoteTrackPublication, paused: boolean): boolean {
    if (paused) this.hidden.add(tile);
    const client = this.signalling();
    if (paused || !client) return false;
    if (this.hidden.has(tile)) {
      this.hidden.delete(tile);
      this.unanswered.set(tile, { at: performance.now(), pong: read(client, "lastPongTimestamp") });
      // If this ping is lost, one of LiveKit's own does as well.
      read(client, "sendPing")
        .call(client)
        .catch(() => undefined);
    }
    const request = this.unanswered.get(tile);
    if (!request) return false;
    const { lastPongTimestamp: pong } = client;
    const isNew = !!pong && pong !== request.pong;
    request.pong = pong;
    const answered = isNew && read(client, "rtt") <= Math.ceil(performance.now() - request.at);
    if (answered) this.unanswered.delete(tile);
    return !answered;
  }
}

function nameOf({ trackSid, source }: { trackSid: string; source: string }): { track: string; kind?: Kind } {
  return { track: trackSid, kind: source === "screen_share" ? "screen" : undefined };
}

/**
 * Whether dynacast has stopped this codec while another one carries the track, so that only that one is reported.
 * A track that dynacast has stopped altogether is not called muted. The client sees its inactive encodings, which
 * cost nothing while nobody watches, and if somebody does, a mute would excuse their freeze.
 */
function isReplaced(track: Sending, codec?: string): boolean {
  const codecs = read(track, "subscribedCodecs") ?? [];
  const wanted = codecs.filter(({ qualities }) => qualities.some(({ enabled }) => enabled));
  return !!codec && wanted.length > 0 && wanted.every((one) => one.codec !== codec);
}
