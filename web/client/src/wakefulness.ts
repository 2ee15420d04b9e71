// Tells a page that hung from a device that slept. Both give one long interval, but only in a hang does the call go on.

import { max, sum } from "./counters.js";
import type { Part } from "./link.js";
import { INTERVAL_MS } from "./report.js";
import { type Interval, LONGEST_VISIBLE_MS } from "./timekeeper.js";

/** The usual rate is the median of so many intervals, which neither a quiet second nor a burst moves. */
const REMEMBERED = 10;
/** Packets a second, under which the flow is too uneven to tell. Speech has 50. */
const LEAST_RATE = 20;
/** The share of the usual packets that shows that the device ran all along. */
const AWAKE_SHARE = 0.5;
/** The interval of a sleep has about two waking seconds. More than this of packets, or of audio played without them, is a hang. */
const WAKING_MS = 4000;
/** A relay answers a check every 2.5 s, and a few more just after a sleep. */
const WAKING_RESPONSES = 4;

export class Wakefulness {
  private rates: number[] = [];

  /** Says whether an interval shows no sign of a call that went on. It is to see each one. */
  slept({ dur, overlong }: Interval, parts: Part[]): boolean {
    const tracks = parts.flatMap((part) => [...(part.sent ?? []), ...(part.received ?? [])]);
    const packets = sum(tracks.map((track) => track.packets)) ?? 0;
    const rate = (packets * INTERVAL_MS) / Math.max(dur, INTERVAL_MS);
    const usual = [...this.rates].sort((a, b) => a - b)[this.rates.length >> 1] ?? 0;
    // A hidden tab's slow timer gives a long interval too, but it stops no packets.
    if (overlong || (dur > LONGEST_VISIBLE_MS && usual >= LEAST_RATE && tracks.length)) {
      const flowed = rate >= Math.max(LEAST_RATE, AWAKE_SHARE * usual);
      const flowedLong = usual >= LEAST_RATE && packets * INTERVAL_MS > usual * WAKING_MS;
      return !(flowed || flowedLong || parts.some(ranWithoutPackets));
    }
    this.rates = [rate, ...this.rates].slice(0, REMEMBERED);
    return false;
  }
}

/** An outage stops the packets as a sleep does, but not the loudspeaker, and not the relay's answers if it is elsewhere. */
function ranWithoutPackets({ received = [], responses = 0 }: Part): boolean {
  const played = max(received.map((track) => sum([track.concealed_ms, track.silent_concealed_ms]))) ?? 0;
  return played > WAKING_MS || responses > WAKING_RESPONSES;
}
