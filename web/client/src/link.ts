// What a peer connection shows of its path to the relay.

import { type Counters, type Stat, max, numberOf, sum, whole } from "./counters.js";
import { CONNECTIONS, type Connection, type Media } from "./report.js";

/** One connection's part of a report. */
export interface Part extends Media {
  /** Whether anything at all came from the relay. */
  heard?: boolean;
}

export const worst = (states: (Connection | undefined)[]): Connection | undefined =>
  CONNECTIONS.filter((state) => states.includes(state)).pop();

/** A connection that the app has made in advance, and not yet negotiated, has no state that matters. */
export const isUnused = ({ connectionState, remoteDescription }: RTCPeerConnection): boolean =>
  connectionState === "new" && !remoteDescription;

export function stateOf(connection: RTCPeerConnection): Connection | undefined {
  const { connectionState } = connection;
  if (connectionState === "new") return isUnused(connection) ? undefined : "connecting";
  return CONNECTIONS.find((state) => state === connectionState);
}

export function readLink(counters: Counters, dur: number): Part {
  const transports = counters.all("transport");
  // Firefox marks the pair itself, and may have no transport.
  const pairs = counters
    .all("candidate-pair")
    .filter((pair) => pair.selected === true || transports.some((t) => t.selectedCandidatePairId === pair.id));
  const total = (stats: Stat[], field: string) => sum(stats.map((stat) => counters.change(stat, field)));
  const bytes = (field: string) => total(transports, field) ?? total(pairs, field);
  const trips = pairs.map((pair) => numberOf(pair, "currentRoundTripTime"));
  // Firefox's own figure stays put behind a queue. The relay's reports on what was sent show it.
  if (pairs.some((pair) => pair.selected === true)) {
    const fresh = counters.all("remote-inbound-rtp").filter((r) => counters.change(r, "roundTripTimeMeasurements"));
    trips.push(...fresh.map((remote) => numberOf(remote, "roundTripTime")));
  }
  // Bytes count media and feedback, but not the answers to checks, which may also come on a pair that is not yet chosen.
  const responses = total(counters.all("candidate-pair"), "responsesReceived");
  const received = bytes("bytesReceived");
  return {
    rtt_ms: whole(max(trips), 1000),
    uplink_kbps: whole(bytes("bytesSent"), 8 / dur),
    responses: whole(responses),
    heard: responses ? true : received === undefined ? undefined : received > 0,
  };
}
