import { INTERVAL_MS, MAX_EXCHANGES, type Exchange } from "./report.js";

/** How far the wall clock may have moved since an exchange. A time service may step it, or slew it by 83 ms a second. */
const STEP_TOLERANCE_MS = 100;
/**
 * The longest usual intervals. A hidden tab's timers may take a minute. A longer one
 * means a hang, or sleep on a system whose steady clock runs through it.
 */
export const LONGEST_HIDDEN_MS = 90_000;
export const LONGEST_VISIBLE_MS = 10_000;
/** How fast an exchange loses its worth. The server assumes the same. */
const DRIFT = 200e-6;
/**
 * Exchanges are made at each report until there are enough to choose from, and then with each message of gathered reports.
 * Where the steady clock is slewed too, reports are then misplaced by less than a second.
 */
const EAGER_GAP_MS = INTERVAL_MS / 2;
const CALM_GAP_MS = 9000;
/** A slow link has several questions under way. */
const OPEN_QUESTIONS = 16;
/** How far the server allows a clock to be off in a report with no exchange. */
const BELIEVED_WITHIN_MS = 3000;
const MAX_TIME = 2 ** 46;

export interface Interval {
  t: number;
  dur: number;
  clock: Exchange[];
  /** The interval is so long that the device may have slept in it. */
  overlong: boolean;
  /** Its end on the steady clock. */
  end: number;
}

/** Exchanges that hold for every interval that has ended since a steady time. */
export interface Correction {
  clock: Exchange[];
  since: number;
}

/** Stamps reports with their time, and with the best exchanges made on the same clock. */
export class Timekeeper {
  private wall = Date.now();
  private steady = performance.now();
  /** That of the wall clock from the steady one, when the exchanges were last forgotten. */
  private offset = this.wall - this.steady;
  private since = this.steady;
  private lastEnd = this.steady;
  private lastAsked = -Infinity;
  private questions: number[] = [];
  private exchanges: Exchange[] = [];

  /** The present interval, if it were to end now. */
  soFar(hidden: boolean): Interval {
    this.read();
    const dur = Math.round(this.steady - this.lastEnd);
    const overlong = dur > (hidden ? LONGEST_HIDDEN_MS : LONGEST_VISIBLE_MS);
    if (overlong) this.forget();
    return { t: this.wall, dur, clock: this.exchanges, overlong, end: this.steady };
  }

  beginAfter({ end }: Interval): void {
    this.lastEnd = end;
  }

  /** Whether there are enough exchanges that the next can wait. */
  get settled(): boolean {
    return this.exchanges.length >= MAX_EXCHANGES;
  }

  get unsynced(): boolean {
    return this.exchanges.length === 0;
  }

  /** The exchanges, if they show the clock to be further off than the server would allow for without them. */
  get correction(): Correction | undefined {
    const farOff = (e: Exchange) => Math.max(e.server - e.received, e.sent - e.server) > BELIEVED_WITHIN_MS;
    return this.exchanges.some(farOff) ? { clock: this.exchanges, since: this.since } : undefined;
  }

  /** Opens an exchange if one is due, and returns its number for answer(). No message may follow for silenceMs. */
  ask(silenceMs = 0): number | undefined {
    this.read();
    const gap = Math.max(this.settled ? CALM_GAP_MS - silenceMs : 0, EAGER_GAP_MS);
    if (this.steady - this.lastAsked < gap) return undefined;
    this.lastAsked = this.steady;
    this.questions = [this.wall, ...this.questions].slice(0, OPEN_QUESTIONS);
    return this.wall;
  }

  /** Closes an exchange, and keeps it if it is among the tightest. */
  answer(sent: number, server: unknown): void {
    this.read();
    const received = this.wall;
    if (!this.questions.includes(sent) || received < sent) return;
    if (typeof server !== "number" || !Number.isInteger(server) || server <= 0 || server >= MAX_TIME) return;
    const width = (e: Exchange) => e.received - e.sent + 2 * DRIFT * (received - e.sent);
    // Some systems slew the steady clock too. Only the server's answer then shows that earlier exchanges are wrong.
    const agrees = (e: Exchange) =>
      Math.abs(2 * (e.server - server) - e.sent - e.received + sent + received) <=
      width(e) + received - sent + 2 * STEP_TOLERANCE_MS;
    this.exchanges = [...this.exchanges.filter(agrees), { sent, server, received }]
      .sort((a, b) => width(a) - width(b))
      .slice(0, MAX_EXCHANGES);
  }

  // A step or a slew moves only the wall clock. So does sleep, where the steady clock stops for it.
  private read(): void {
    [this.wall, this.steady] = [Math.floor(Date.now()), performance.now()];
    if (Math.abs(this.wall - this.steady - this.offset) > STEP_TOLERANCE_MS) this.forget();
  }

  private forget(): void {
    this.offset = this.wall - this.steady;
    this.since = this.steady;
    this.exchanges = [];
    this.questions = [];
  }
}
