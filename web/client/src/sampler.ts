// Reads one peer connection's part of a report. Field names are those of the W3C's webrtc-stats.

import { utf8 } from "./bytes.js";
import { Counters, type Snapshot, type Stat, max, numberOf, sum, whole } from "./counters.js";
import { KINDS, LIMITS, MAX_ID_BYTES, type Kind, type Media, type Received, type Sent } from "./report.js";

/** What the app knows of a track that it sends. */
export interface SentLabel {
  /** The track's id in the room. Its viewers must use the same. */
  track: string;
  /** Say "screen" for a screen share. The default is the track's own kind. */
  kind?: Kind;
  /** For mutes that the library cannot see, such as one at the relay. */
  muted?: boolean;
}

/** What the app knows of a track that it receives. */
export interface ReceivedLabel {
  /** The id that the track's sender uses. */
  track: string;
  /** The sender's participant id. */
  from: string;
  /** Say "screen" for a screen share. The default is the track's own kind. */
  kind?: Kind;
  /** The app has asked the relay not to send this track. */
  paused?: boolean;
}

/** Names a connection's tracks. Both are asked at each report, and a track with no label is left out. */
export interface Labels {
  sent?: (transceiver: RTCRtpTransceiver) => SentLabel | undefined;
  received?: (transceiver: RTCRtpTransceiver) => ReceivedLabel | undefined;
}

const OPUS_HZ = 48_000;
/** G.722 has twice as many samples as its clock rate says. */
const G722_HZ = 16_000;

export function checkId(name: string, id: unknown): string {
  if (typeof id === "string" && id && utf8(id).length <= MAX_ID_BYTES) return id;
  throw new Error(`${name} must be a string of 1 to ${MAX_ID_BYTES} bytes`);
}

export class Sampler {
  private readonly counters = new Counters();
  private primed = false;
  /** A sender that is switched off may vanish from the stats, and its viewers' silence still needs explaining. */
  private readonly senders = new WeakSet<RTCRtpTransceiver>();

  constructor(
    readonly connection: RTCPeerConnection,
    private readonly labels: Labels,
    private readonly onError: (error: unknown) => void,
  ) {}

  /** What happened in the dur ms since the snapshot before. Without both snapshots nothing is known. */
  sample(snapshot: Snapshot | undefined, dur: number): Media {
    const primed = this.primed;
    this.primed = !!snapshot;
    if (snapshot) this.counters.advance(snapshot);
    if (!snapshot || !primed) return {};

    const transceivers = this.connection.getTransceivers().filter((t) => t.currentDirection !== "stopped");
    // One bad label must not cost the other tracks, nor make the server refuse the report.
    const each = <T>(type: string, read: (transceiver: RTCRtpTransceiver, streams: Stat[]) => T | undefined) => {
      const streams = this.counters.all(type);
      return transceivers.flatMap((transceiver) => {
        try {
          const own = streams.filter((stream) => this.carries(transceiver, stream, transceivers));
          return read(transceiver, own) ?? [];
        } catch (error) {
          this.onError(error);
          return [];
        }
      });
    };
    return {
      ...this.link(dur),
      sent: each("outbound-rtp", (transceiver, layers) => this.sent(transceiver, layers, dur)),
      received: each("inbound-rtp", (transceiver, streams) => this.received(transceiver, streams)),
    };
  }

  /** Older browsers give no mid. Then the track's id decides, or else being the only one of its kind. */
  private carries(transceiver: RTCRtpTransceiver, stream: Stat, all: RTCRtpTransceiver[]): boolean {
    if (stream.mid !== undefined) return stream.mid === transceiver.mid;
    const outbound = stream.type === "outbound-rtp";
    const id = (outbound ? this.counters.linked(stream, "mediaSourceId") : stream)?.trackIdentifier;
    if (id !== undefined) return id === (outbound ? transceiver.sender : transceiver.receiver).track?.id;
    const alike = all.filter((t) => t.receiver.track.kind === stream.kind && flows(t, outbound ? "send" : "recv"));
    return alike.length === 1 && alike[0] === transceiver;
  }

  private link(dur: number): Media {
    const { counters } = this;
    const transports = counters.all("transport");
    // Firefox marks the pair itself, and may have no transport.
    const pairs = counters
      .all("candidate-pair")
      .filter((pair) => pair.selected === true || transports.some((t) => t.selectedCandidatePairId === pair.id));
    const bytes = (stats: Stat[]) => sum(stats.map((stat) => counters.change(stat, "bytesSent")));
    const trips = pairs.map((pair) => numberOf(pair, "currentRoundTripTime"));
    // Firefox's own figure stays put behind a queue. The relay's reports on what was sent show it.
    if (pairs.some((pair) => pair.selected === true)) {
      const fresh = counters.all("remote-inbound-rtp").filter((r) => counters.change(r, "roundTripTimeMeasurements"));
      trips.push(...fresh.map((remote) => numberOf(remote, "roundTripTime")));
    }
    return {
      rtt_ms: whole(max(trips), 1000),
      uplink_kbps: whole(bytes(transports) ?? bytes(pairs), 8 / dur),
    };
  }

  private sent(transceiver: RTCRtpTransceiver, layers: Stat[], dur: number): Sent | undefined {
    if (layers.length && flows(transceiver, "send")) this.senders.add(transceiver);
    const label = this.senders.has(transceiver) && this.labels.sent?.(transceiver);
    if (!label) return undefined;
    const { counters } = this;
    const { track } = transceiver.sender;
    const changes = (field: string) => layers.map((layer) => counters.change(layer, field));
    const feedback = counters
      .all("remote-inbound-rtp")
      .filter((remote) => layers.some((layer) => remote.localId === layer.id));
    const limits = LIMITS.filter((limit) => layers.some((layer) => layer.qualityLimitationReason === limit));
    const off =
      !track?.enabled ||
      track.readyState === "ended" ||
      !flows(transceiver, "send") ||
      (layers.length > 0 && layers.every((layer) => layer.active === false));
    return {
      track: checkId("track", label.track),
      kind: kindOf(label, transceiver),
      packets: whole(sum(changes("packetsSent"))),
      lost: whole(sum(feedback.map((remote) => counters.change(remote, "packetsLost")))),
      // Simulcast encodes each picture once for every layer.
      frames: whole(max(changes("framesEncoded"))),
      kbps: whole(sum(changes("bytesSent")), 8 / dur),
      limited: limits.find((limit) => limit !== "none") ?? limits[0],
      muted: off || !!label.muted || undefined,
    };
  }

  private received(transceiver: RTCRtpTransceiver, streams: Stat[]): Received | undefined {
    const label = streams.length > 0 && this.labels.received?.(transceiver);
    if (!label) return undefined;
    const { counters } = this;
    const total = (field: string) => whole(sum(streams.map((stream) => counters.change(stream, field))));
    // After a switch of SSRC the old stream lingers, and its silence is nobody's loss.
    const lastPacket = (stream: Stat) => numberOf(stream, "lastPacketReceivedTimestamp") ?? 0;
    const live = streams.reduce((a, b) => (lastPacket(a) > lastPacket(b) ? a : b));
    const change = (field: string) => counters.change(live, field);
    const codec = counters.linked(live, "codecId");
    const msPerSample = 1000 / (codec?.mimeType === "audio/G722" ? G722_HZ : (numberOf(codec, "clockRate") ?? OPUS_HZ));
    const [concealed, silent] = [change("concealedSamples"), change("silentConcealedSamples")];
    const off = !transceiver.receiver.track.enabled || !flows(transceiver, "recv");
    return {
      track: checkId("track", label.track),
      from: checkId("from", label.from),
      kind: kindOf(label, transceiver),
      packets: total("packetsReceived"),
      lost: total("packetsLost"),
      jitter_ms: whole(numberOf(live, "jitter"), 1000),
      frames_received: total("framesReceived"),
      frames_decoded: total("framesDecoded"),
      // Browsers book a freeze of over 5 s as a pause.
      freezes: whole(sum([change("freezeCount"), change("pauseCount")])),
      freeze_ms: whole(sum([change("totalFreezesDuration"), change("totalPausesDuration")]), 1000),
      // The silent samples are among the concealed ones, while a report's two figures add up.
      concealed_ms: whole(concealed && Math.max(0, concealed - (silent ?? 0)), msPerSample),
      silent_concealed_ms: whole(silent, msPerSample),
      paused: off || !!label.paused || undefined,
    };
  }
}

const flows = ({ currentDirection }: RTCRtpTransceiver, way: "send" | "recv") => !!currentDirection?.includes(way);

function kindOf(label: { kind?: Kind }, transceiver: RTCRtpTransceiver): Kind {
  const kind = KINDS.find((known) => known === (label.kind ?? transceiver.receiver.track.kind));
  if (!kind) throw new Error("kind must be audio, video or screen");
  return kind;
}
