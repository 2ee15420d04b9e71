// Reads one peer connection's part of a report. Field names are those of the W3C's webrtc-stats.

import { Counters, type Snapshot, type Stat, max, numberOf, sum, whole } from "./counters.js";
import { type Labels, checkId, kindOf } from "./labels.js";
import { type Part, isUnused, readLink, stateOf, worst } from "./link.js";
import { carrierOf, flows } from "./match.js";
import { type Connection, LIMITS, type Received, type Sent } from "./report.js";
import { Source, isPaused } from "./switches.js";

const OPUS_HZ = 48_000;
/** G.722 has twice as many samples as its clock rate says. */
const G722_HZ = 16_000;

/** A healthy stream begins within so many readings of its subscription. */
const GRACE_READINGS = 2;
/** An idle connection hears only the answers to its checks, which Chromium sends a little more often than this. */
const OUTAGE_MS = 2900;

/** What was seen at any moment of an interval. */
class Seen {
  connection?: Connection;
  readonly muted = new Set<RTCRtpTransceiver>();
  readonly failed = new Set<RTCRtpTransceiver>();
  readonly halted = new Set<RTCRtpTransceiver>();
  readonly paused = new Set<RTCRtpTransceiver>();
  readonly senderMuted = new Set<RTCRtpTransceiver>();
}

export class Sampler {
  private readonly counters = new Counters();
  private primed = false;
  private unheardMs = 0;
  private seen = new Seen();
  /** A sender that is switched off may vanish from the stats, and its viewers' silence still needs explaining. */
  private readonly sources = new WeakMap<RTCRtpTransceiver, Source>();
  /** For how many readings in a row a track that should play has had no stream. One that has ever flowed stays here. */
  private readonly awaited = new WeakMap<RTCRtpTransceiver, number>();
  private readonly lastSent = new Map<Source, Sent>();

  constructor(
    readonly connection: RTCPeerConnection,
    private readonly labels: Labels,
    private readonly onError: (error: unknown) => void,
  ) {}

  /** Notes the states that may be over by the next reading. */
  glance(): void {
    const { seen, labels } = this;
    seen.connection = this.state;
    this.each((transceiver) => {
      const source = this.sources.get(transceiver);
      if (!source) return;
      const label = labels.sent?.(transceiver);
      const state = label ? source.state(label) : "muted";
      if (state !== "on") seen[state].add(transceiver);
    });
    this.each((transceiver) => {
      // A track that is still being negotiated is not paused.
      const known = this.awaited.has(transceiver);
      if (!transceiver.currentDirection || !(known || flows(transceiver, "recv"))) return;
      const label = labels.received?.(transceiver);
      if (label ? isPaused(transceiver, label) : known) seen.paused.add(transceiver);
      if (label?.senderMuted) seen.senderMuted.add(transceiver);
    });
  }

  /** What happened in the dur ms since the snapshot before. Without both snapshots nothing is counted. */
  sample(snapshot: Snapshot | undefined, dur: number): Part {
    const uncounted = this.primed && snapshot ? undefined : this.uncounted();
    this.primed = !!snapshot;
    if (snapshot) this.counters.advance(snapshot);
    const part = snapshot ? this.read(dur) : {};
    // An interval begins in the state in which the one before ended.
    this.seen = new Seen();
    this.glance();
    return uncounted ?? part;
  }

  /** The interval so far, with no counts. A report that lacked the tracks would say that they were not in use. */
  uncounted(): Part {
    if (!this.counters.now.size) return {};
    return {
      connection: this.state,
      sent: this.each((transceiver) => this.sent(transceiver, [], 0)),
      received: this.each((transceiver) => (this.awaited.has(transceiver) ? this.subscribed(transceiver) : undefined)),
    };
  }

  /** The tracks of a connection that has closed, if the app has switched them all off. That tells hanging up from giving up. */
  farewell(): Part {
    const sent = [...this.lastSent];
    if (this.labels.reconnects || !sent.every(([source, { muted }]) => muted ?? source.switchedOff)) return {};
    return { sent: sent.map(([, { track, kind }]) => ({ track, kind, muted: true })) };
  }

  private get state(): Connection | undefined {
    return worst([this.seen.connection, stateOf(this.connection)]);
  }

  private read(dur: number): Part {
    const [outbound, inbound] = [this.streams("outbound-rtp"), this.streams("inbound-rtp")];
    const strays = inbound.get(undefined) ?? [];
    const connection = this.state;
    this.lastSent.clear();
    // A transport that sends nothing would look like a connection that is blocked.
    const link = isUnused(this.connection) ? {} : readLink(this.counters, dur);
    this.unheardMs = link.heard === false ? this.unheardMs + dur : 0;
    return {
      ...link,
      connection,
      // Nothing is due on a connection that is not in use.
      heard: connection && link.heard,
      sent: this.each((transceiver) => this.sent(transceiver, outbound.get(transceiver) ?? [], dur)),
      received: this.each((transceiver) => this.received(transceiver, inbound.get(transceiver) ?? [], strays)),
    };
  }

  private get transceivers(): RTCRtpTransceiver[] {
    return this.connection.getTransceivers().filter((t) => t.currentDirection !== "stopped");
  }

  /** One bad label must not cost the other tracks, nor make the server refuse the report. */
  private each<T>(read: (transceiver: RTCRtpTransceiver) => T | undefined): T[] {
    return this.transceivers.flatMap((transceiver) => {
      try {
        return read(transceiver) ?? [];
      } catch (error) {
        this.onError(error);
        return [];
      }
    });
  }

  /** The streams of a type, by their transceiver. Under undefined are the flowing ones that nothing identifies. */
  private streams(type: string): Map<RTCRtpTransceiver | undefined, Stat[]> {
    const { counters, transceivers } = this;
    const found = new Map<RTCRtpTransceiver | undefined, Stat[]>();
    for (const stream of counters.all(type)) {
      const carrier = carrierOf(stream, transceivers, this.connection, counters);
      if (!carrier) {
        // Chromium books the padding with which a relay probes the link under SSRC 0.
        const flowing = counters.change(stream, "packetsReceived") ?? counters.change(stream, "packetsSent");
        if (stream.mid || stream.ssrc === 0 || !flowing) continue;
        this.onError(`nothing says which track an ${type} stream is, so it is left out`);
      }
      found.set(carrier, [...(found.get(carrier) ?? []), stream]);
    }
    return found;
  }

  private sent(transceiver: RTCRtpTransceiver, layers: Stat[], dur: number): Sent | undefined {
    // Until stop() is answered it may be a mute or an app that gives up. Its zeros would look like a stalled encoder.
    if (transceiver.direction === "stopped") layers = [];
    if (layers.length && flows(transceiver, "send") && !this.sources.has(transceiver)) {
      this.sources.set(transceiver, new Source(transceiver));
    }
    const source = this.sources.get(transceiver);
    const changes = (field: string) => layers.map((layer) => this.counters.change(layer, field));
    source?.noteLayers(layers, sum(changes("packetsSent")));
    const label = source && this.labels.sent?.(transceiver);
    if (!label) return undefined;
    const state = source.state(label);
    const { counters, seen } = this;
    const feedback = counters
      .all("remote-inbound-rtp")
      .filter((remote) => layers.some((layer) => remote.localId === layer.id));
    const limits = LIMITS.filter((limit) => layers.some((layer) => layer.qualityLimitationReason === limit));
    const own = kindOf(label, transceiver);
    const kind = !label.kind && own === "video" && source.isScreen ? "screen" : own;
    const halted = state === "halted" || seen.halted.has(transceiver);
    // Firefox has no stats of a halted source.
    const nothing = halted && !layers.length ? 0 : undefined;
    const sent: Sent = {
      track: checkId("track", label.track),
      kind,
      packets: whole(sum(changes("packetsSent"))) ?? nothing,
      lost: whole(sum(feedback.map((remote) => counters.change(remote, "packetsLost")))),
      // Simulcast encodes each picture once for every layer.
      frames: whole(max(changes("framesEncoded"))) ?? (kind === "audio" ? undefined : nothing),
      kbps: whole(sum(changes("bytesSent")), 8 / dur),
      limited: halted ? "other" : (limits.find((limit) => limit !== "none") ?? limits[0]),
      muted: state === "muted" || undefined,
      was_muted: (state !== "muted" && seen.muted.has(transceiver)) || undefined,
      source_failed: state === "failed" || seen.failed.has(transceiver) || undefined,
    };
    this.lastSent.set(source, sent);
    return sent;
  }

  private subscribed(transceiver: RTCRtpTransceiver): Received | undefined {
    const label = this.labels.received?.(transceiver);
    if (!label) return undefined;
    const paused = isPaused(transceiver, label);
    return {
      track: checkId("track", label.track),
      from: checkId("from", label.from),
      kind: kindOf(label, transceiver),
      paused: paused || undefined,
      was_paused: (!paused && this.seen.paused.has(transceiver)) || undefined,
      sender_muted: this.seen.senderMuted.has(transceiver) || undefined,
    };
  }

  private received(transceiver: RTCRtpTransceiver, streams: Stat[], strays: Stat[]): Received | undefined {
    const known = this.awaited.has(transceiver);
    const track = (known || streams.length > 0 || flows(transceiver, "recv")) && this.subscribed(transceiver);
    if (!track) {
      if (known) this.awaited.set(transceiver, 0);
      return undefined;
    }
    // A relay does not owe a track until it has the request, so zeros would blame it. A pause would deny that the viewer
    // is waiting. So the counts are left unknown, unless the relay is not heard at all: then the zeros show an outage.
    const label = this.labels.received?.(transceiver);
    const unanswered = this.unheardMs < OUTAGE_MS && label?.requested;
    const waited = streams.length || track.paused || unanswered ? 0 : (this.awaited.get(transceiver) ?? 0) + 1;
    this.awaited.set(transceiver, waited);
    const counts = streams.length ? this.counts(streams, label?.detached) : undefined;
    if (unanswered && !counts?.packets) return track;
    if (counts) return { ...track, ...counts };
    if (waited <= GRACE_READINGS) return (track.paused ?? track.was_paused) ? track : undefined;
    // A browser has no stream until the first packet. If one has no track, it may be this one's.
    if (strays.length) return track;
    return { ...track, packets: 0, ...(track.kind !== "audio" && { frames_received: 0, frames_decoded: 0 }) };
  }

  private counts(streams: Stat[], detached?: boolean): Partial<Received> {
    const { counters } = this;
    const holders = (field: string) => [...new Set(streams.map((stream) => counters.holder(stream, field)))];
    const total = (field: string) => whole(sum(holders(field).map((holder) => counters.change(holder, field))));
    // After a switch of SSRC the old stream lingers, and its silence is nobody's loss.
    const lastPacket = (stream: Stat) => numberOf(stream, "lastPacketReceivedTimestamp") ?? 0;
    const live = streams.reduce((a, b) => (lastPacket(a) > lastPacket(b) ? a : b));
    const change = (field: string) => counters.change(counters.holder(live, field), field);
    const codec = counters.linked(live, "codecId");
    const msPerSample = 1000 / (codec?.mimeType === "audio/G722" ? G722_HZ : (numberOf(codec, "clockRate") ?? OPUS_HZ));
    const [concealed, silent] = [change("concealedSamples"), change("silentConcealedSamples")];
    const packets = total("packetsReceived");
    // The decoder is asked for samples only while the device plays. An app that never played the track may not mean to.
    const everPlayed = !!numberOf(counters.holder(live, "totalSamplesReceived"), "totalSamplesReceived");
    const unplayed = !!packets && change("totalSamplesReceived") === 0 && everPlayed && !detached;
    return {
      packets,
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
      unplayed: unplayed || undefined,
    };
  }
}
