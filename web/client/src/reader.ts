// Calls getStats(). Its counts are of some moment between the question and the answer, so only a prompt answer has a known time.

import type { Snapshot } from "./counters.js";
import { within } from "./wait.js";

/** A getStats() that hangs must not stop the reports. */
const PATIENCE_MS = 3000;
/** An answer is late if it takes this much more than twice the usual time. */
const SLACK_MS = 250;
/** A page that is starved of time may never get a prompt answer. */
const TRIES = 3;

/**
 * A process that stood still for so long has yet to take in the packets that waited. Without them it would seem cut off,
 * or asleep. Chromium takes in ten seconds of them within CATCH_UP_MS.
 */
const STALL_MS = 1000;
const CATCH_UP_MS = 1000;

export interface Reading<Moment> {
  moment: Moment;
  /** One for each connection, unless it did not answer. */
  snapshots: (Snapshot | undefined)[];
}

export class Reader {
  private usualMs = 0;

  constructor(private readonly onError: (error: unknown) => void) {}

  /**
   * Reads all connections at one moment, which now() describes. If the page hangs meanwhile, it reads them again.
   * lateMs is for how long the page has just kept this reading waiting.
   */
  async read<Moment>(connections: RTCPeerConnection[], lateMs: number, now: () => Moment): Promise<Reading<Moment>> {
    const limit = 2 * this.usualMs + SLACK_MS;
    this.usualMs = PATIENCE_MS;
    for (let tries = 1, delay = lateMs; ; tries++) {
      if (delay > STALL_MS) await new Promise((resolve) => setTimeout(resolve, CATCH_UP_MS));
      const moment = now();
      const answers = await Promise.all(connections.map((connection) => this.ask(connection)));
      delay = Math.max(0, ...answers.map((answer) => answer.delay));
      this.usualMs = Math.min(this.usualMs, delay);
      if (delay <= limit || tries === TRIES) return { moment, snapshots: answers.map((answer) => answer.snapshot) };
    }
  }

  /** With no answer, the delay is that of the timer, which tells a page that hung from a connection that does. */
  private async ask(connection: RTCPeerConnection): Promise<{ snapshot?: Snapshot; delay: number }> {
    const asked = performance.now();
    try {
      const snapshot = await within(PATIENCE_MS, connection.getStats());
      return { snapshot, delay: performance.now() - asked - (snapshot ? 0 : PATIENCE_MS) };
    } catch (error) {
      this.onError(error);
      return { delay: 0 };
    }
  }
}
