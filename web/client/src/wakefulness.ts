// Tells a page that hung from a device that slept. Both give one long interval, but only in a hang do packets go on flowing.

import { sum } from "./counters.js";
import type { Part } from "./link.js";
import { INTERVAL_MS } from "./report.js";
import { type Interval, LONGEST_HIDDEN_MS } from "./timekeeper.js";

/** The usual rate is the median of so many intervals, which neither a quiet second nor a burst moves. */
const REMEMBERED = 10;
/** Packets a second, under which the flow is too uneven to tell. Speech has 50. */
const LEAST_RATE = 20;
/** The share of the usual packets that shows that the device ran all along. */
const AWAKE_SHARE = 0.5;

export class Wakefulness {
  private rates: number[] = [];

  /** Says whether the device may have slept in an interval. It is to see each one. */
  slept({ dur, overlong }: Interval, parts: Part[]): boolean {
    const tracks = parts.flatMap((part) => [...(part.sent ?? []), ...(part.received ?? [])]);
    const rate = ((sum(tracks.map((track) => track.packets)) ?? 0) * INTERVAL_MS) / Math.max(dur, INTERVAL_MS);
    const usual = [...this.rates].sort((a, b) => a - b)[this.rates.length >> 1] ?? 0;
    if (overlong) return dur > LONGEST_HIDDEN_MS || rate < Math.max(LEAST_RATE, AWAKE_SHARE * usual);
    this.rates = [rate, ...this.rates].slice(0, REMEMBERED);
    return false;
  }
}
