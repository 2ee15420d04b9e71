import { type Kept, type Outbox, isRange } from "./outbox.js";
import { PATIENCE_MS, jsonSize, post } from "./post.js";
import { Stream } from "./stream.js";
import type { Timekeeper } from "./timekeeper.js";
import { within } from "./wait.js";
import type { Refusal } from "./wire.js";

/** The first back-off spreads the clients of a dead server. The longest keeps them inside the lateness allowance. */
const FIRST_BACKOFF_MS = 500;
const LONGEST_BACKOFF_MS = 5000;
/** Bounds how long a mistaken server can keep a client away. */
const LONGEST_RETRY_AFTER_MS = 300_000;
/** A dead address costs the first. Once all have failed, the client's own link may be what is slow. */
const DIAL_MS = 5000;
const SLOW_DIAL_MS = 15_000;
/** The most addresses whose WebSockets fail before a post is tried. More would outlast the lateness allowance. */
const SOCKET_TRIES = 3;
const RENEWAL_MS = 30_000;
/** Browsers allow a page 64 KiB of keepalive requests in all, and the app may have its own. */
const POST_BYTES = 48 << 10;
const POST_ITEMS = 500;
/** A backlog begins with a post that any line carries in time. The next ones are as large as the line has shown that it takes. */
const FIRST_POST_BYTES = 4 << 10;
/** The server dates so many reports without a time exchange by the next one that has. */
const FEW_UNDATED = 4;
/** An app that fetches its token may get a proxy's error page instead, which a server would refuse for good. */
const TOKEN = /^[\w.~+/=-]{1,1024}$/;
const NO_TOKEN = "that is no token: is it an error page, or JSON?";

export interface Route {
  urls: string[];
  token: string;
  renewToken?: () => Promise<string>;
  onError: (code: string, message: string, fatal: boolean) => void;
  /** Called whenever something was saved. */
  onProgress: () => void;
}

/** Gets an outbox to some server: it picks addresses, backs off and renews the token. */
export class Courier {
  private turn: number;
  /** When each address that has asked for a wait may be used again. */
  private readonly freeAt: number[] = [];
  /** In a row. Only an ack resets it: a server that welcomes clients and saves nothing must not be hammered. */
  private failures = 0;
  private acks = 0;
  private stream?: Stream;
  private stopped = false;
  private wake?: () => void;
  /** The address that last saved something. */
  private proven?: string;

  constructor(
    readonly route: Route,
    private readonly outbox: Outbox,
    private readonly time: Timekeeper,
  ) {
    this.turn = Math.floor(Math.random() * route.urls.length);
  }

  get connected(): boolean {
    return !!this.stream?.welcomed;
  }

  private get url(): string {
    return this.route.urls[this.turn] ?? "";
  }

  /** Resolves when stopped, or when a server has rejected the session for good. */
  async run(): Promise<void> {
    while (!this.stopped) {
      const refusal = await this.attempt();
      if (!refusal) return;
      const renewable = refusal.code === "unauthorized" && !!this.route.renewToken;
      const fatal = refusal.action === "stop" && !renewable;
      this.route.onError(refusal.code, `${this.url}: ${refusal.reason}`, fatal);
      if (fatal) return;
      if (renewable) await this.renew();
      await this.backOff(refusal.action === "retry" ? refusal.waitMs : this.leave(refusal.waitMs));
    }
  }

  send(hurry: boolean): void {
    this.stream?.send(hurry);
  }

  stop(): void {
    if (this.connected) this.proven = this.url;
    this.stopped = true;
    this.stream?.close();
    this.wake?.();
  }

  /**
   * After stop(), posts the newest reports in a request that outlives the page.
   * It gives up on those that do not fit, unless they are stashed.
   */
  async lastPost(stashed: boolean): Promise<void> {
    const reports = this.newestPostable();
    if (!stashed) this.outbox.keepNewest(reports.length);
    if (await this.postBeyondPage(reports)) this.outbox.settle(reports);
  }

  /** Posts the newest reports as well, for a page that may never run again. They stay in the outbox. */
  postCopy(): void {
    void this.postBeyondPage(this.newestPostable());
  }

  private newestPostable(): Kept[] {
    let bytes = 0;
    let count = 0;
    return this.outbox.newestThat((report) => (bytes += jsonSize(report)) <= POST_BYTES && ++count <= POST_ITEMS);
  }

  private async postBeyondPage(reports: Kept[]): Promise<boolean> {
    for (const report of reports) delete report.undatedEnd;
    const items = [...this.outbox.ranges, ...reports];
    return items.length > 0 && (await post(this.proven ?? this.url, this.route.token, items, true)).saved;
  }

  /**
   * Moves on to the next address that is free, or will be first, and returns how long to wait for it.
   * A short wait holds for all, since they may be as overloaded. A long one keeps the client only from the address that asked for it.
   */
  private leave(waitMs: number): number {
    const now = performance.now();
    const count = this.route.urls.length;
    const left = this.turn;
    const waitFor = (turn: number) => Math.max((this.freeAt[turn] ?? 0) - now, 0);
    this.freeAt[left] = now + Math.min(waitMs, LONGEST_RETRY_AFTER_MS);
    for (let step = count; step > 0; step--) {
      const next = (left + step) % count;
      if (waitFor(next) <= waitFor(this.turn)) this.turn = next;
    }
    return Math.max(waitFor(this.turn), Math.min(waitMs, LONGEST_BACKOFF_MS));
  }

  /** Uses the present address for as long as it works. There is no refusal if the courier was stopped meanwhile. */
  private async attempt(): Promise<Refusal | undefined> {
    const { url, route } = this;
    if (!TOKEN.test(route.token)) return { action: "stop", waitMs: 0, code: "unauthorized", reason: NO_TOKEN };
    const allFailed = this.failures >= route.urls.length;
    const manyFailed = allFailed || this.failures >= SOCKET_TRIES;
    const began = performance.now();
    const acks = this.acks;
    let refusal: Refusal;
    try {
      if (!this.stream?.alive) this.stream = new Stream(url, this.outbox, this.time, () => this.progress(url, true));
      refusal = await this.stream.converse(route.token, allFailed ? SLOW_DIAL_MS : DIAL_MS);
    } catch (error) {
      // A content security policy makes the constructor throw.
      this.stream = undefined;
      refusal = { action: "elsewhere", waitMs: 0, code: "network", reason: String(error) };
    }
    if (refusal.action !== "retry" && this.proven === url) this.proven = undefined;
    // A browser hides why a handshake failed, Retry-After included, and a proxy may open a socket and pass no frame.
    // A post finds out, or gets through instead.
    const fruitless = refusal.code === "network" && this.acks === acks;
    if (fruitless && (manyFailed || (!this.stream?.opened && performance.now() - began < DIAL_MS))) {
      refusal = (await this.postBacklog(url)) ?? refusal;
    }
    return this.stopped ? undefined : refusal;
  }

  /**
   * Posts all that waits, or else an empty list, whose answer still has the time or a Retry-After.
   * What is made meanwhile waits for the next attempt, so that the socket is tried again.
   */
  private async postBacklog(url: string): Promise<Refusal | undefined> {
    const { outbox, time } = this;
    // A backlog with no time exchange waits for the answer to an empty post.
    let limit = time.unsynced && outbox.waiting > FEW_UNDATED ? 0 : FIRST_POST_BYTES;
    for (let left = outbox.waiting || 1; left > 0 && !this.stopped;) {
      const { correction } = time;
      if (correction) outbox.date(correction);
      for (let bytes = 0, item; bytes < limit && outbox.flying.length < POST_ITEMS && (item = outbox.take());) {
        bytes += isRange(item) ? 0 : jsonSize(item);
      }
      const items = [...outbox.flying];
      const asked = time.ask();
      const began = performance.now();
      const outcome = await post(url, this.route.token, items, false);
      // This aims at two thirds of the patience, as much of that may be the round trip.
      const factor = Math.min(2, (2 * PATIENCE_MS) / 3 / Math.max(performance.now() - began, 1));
      limit = Math.min(Math.max(factor * limit, FIRST_POST_BYTES), POST_BYTES);
      if (!this.owns()) break;
      if (!outcome.saved) {
        outbox.recall();
        return outcome;
      }
      if (asked !== undefined) time.answer(asked, outcome.server);
      outbox.acknowledge(items.length);
      left = Math.min(left - items.length, outbox.waiting);
      this.progress(url, false);
    }
    return undefined;
  }

  /** After stop() the outbox is the last post's, and an answer that comes late must not touch it. */
  private owns(): boolean {
    return !this.stopped;
  }

  private progress(url: string, streamed: boolean): void {
    if (streamed) this.failures = 0;
    this.acks++;
    this.proven = url;
    this.route.onProgress();
  }

  private async renew(): Promise<void> {
    try {
      const token = await within(RENEWAL_MS, Promise.resolve(this.route.renewToken?.()));
      if (typeof token !== "string" || !TOKEN.test(token.trim())) throw new Error(NO_TOKEN);
      this.route.token = token.trim();
    } catch (error) {
      this.route.onError("app", `renewToken: ${String(error)}`, false);
    }
  }

  private async backOff(leastMs: number): Promise<void> {
    if (this.stopped) return;
    const jitter = Math.random() * Math.min(FIRST_BACKOFF_MS * 2 ** this.failures++, LONGEST_BACKOFF_MS);
    await within(Math.min(leastMs, LONGEST_RETRY_AFTER_MS) + jitter, new Promise<void>((wake) => (this.wake = wake)));
  }
}
