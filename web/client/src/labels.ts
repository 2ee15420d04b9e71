import { utf8 } from "./bytes.js";
import { KINDS, MAX_ID_BYTES, type Kind } from "./report.js";

/** What the app knows of a track that it sends. */
export interface SentLabel {
  /** The track's id in the room. Its viewers must use the same. */
  track: string;
  /** Say "screen" for a screen share. The default is the track's own kind, or "screen" where the browser tells. */
  kind?: Kind;
  /** For mutes that the library cannot see, such as one at the relay. */
  muted?: boolean;
  /** Software mutes this track when its device fails. Such a mute is then reported as the failure. */
  mutesOnFailure?: boolean;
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
  /** The track is disabled or negotiated off only because its sender has it muted, which is no pause of the viewer's. */
  senderMuted?: boolean;
  /** The app has asked the relay for the track again, and has had no answer yet. */
  requested?: boolean;
  /** The app has taken the track off the page, so it is no fault that its sound is not played. */
  detached?: boolean;
}

/** Names a connection's tracks. Both are asked ten times a second, and a track with no label is left out. */
export interface Labels {
  sent?: (transceiver: RTCRtpTransceiver) => SentLabel | undefined;
  received?: (transceiver: RTCRtpTransceiver) => ReceivedLabel | undefined;
  /** The connection is closed only to be replaced, or as the session ends. Tracks that stop with it are then no mute. */
  reconnects?: boolean;
}

export function checkId(name: string, id: unknown): string {
  if (typeof id === "string" && id && utf8(id).length <= MAX_ID_BYTES) return id;
  throw new Error(`${name} must be a string of 1 to ${MAX_ID_BYTES} bytes`);
}

export function kindOf(label: { kind?: Kind }, transceiver: RTCRtpTransceiver): Kind {
  const kind = KINDS.find((known) => known === (label.kind ?? transceiver.receiver.track.kind));
  if (!kind) throw new Error("kind must be audio, video or screen");
  return kind;
}
