import { max, sum, whole } from "./counters.js";
import { Courier, type Route } from "./courier.js";
import { type Labels, checkId } from "./labels.js";
import { type Part, worst } from "./link.js";
import { type Counts, Outbox } from "./outbox.js";
import { Reader } from "./reader.js";
import { INTERVAL_MS, type SeqRange } from "./report.js";
import { Roster } from "./roster.js";
import { Sampler } from "./sampler.js";
import { Stash, type Store, roomInStash } from "./stash.js";
import { type Interval, LONGEST_HIDDEN_MS, Timekeeper } from "./timekeeper.js";
import { within } from "./wait.js";
import { Wakefulness } from "./wakefulness.js";

/** Holds ten minutes of reports with 256 tracks each, and hours of usual ones. */
const DEFAULT_MAX_BYTES = 8 << 20;
/** After a late reading, an interval of a few ms would show nothing but zeros. */
const SHORTEST_INTERVAL_MS = 750;
/** A shorter pause than this may go unseen. */
const GLANCE_MS = 100;
/** Bounds the memory of the mistakes that were told. */
const TOLD_MISTAKES = 32;
const CLOSE_PATIENCE_MS = 5000;

export interface Options {
  /** Edges or nodes, such as "https://reports.example.com". The client starts at a random one. */
  urls: string[];
  /** What the backend got when it registered the session. */
  token: string;
  /** Fetches a new token for the same session, after a server has refused the old one. */
  renewToken?: () => Promise<string>;
  /** The relay server that the session is attached to. Give a function if that can change. */
  relay?: string | (() => string | undefined);
  /** Bounds the memory of unacknowledged reports. Beyond it the oldest are dropped. */
  maxBytes?: number;
  /** False keeps unacknowledged reports out of sessionStorage, so that they end with the page. */
  keepUnsent?: boolean;
  /** Keeps them in place of sessionStorage, for an app that has none. */
  storage?: Store;
  /** React Native's AppState, or its like. It tells of the background in place of a page's visibility. */
  appState?: AppState;
  /** Hears of reports that the client gave up on. The default is a warning in the console. */
  onDrop?: (seqs: SeqRange) => void;
  /** Hears of failures. The default is a warning in the console for those that are fatal, the app's own or a loss. */
  onError?: (problem: Problem) => void;
}

export interface AppState {
  /** Only "background" counts as hidden. An app that is "inactive", as under a system dialog, is still seen. */
  readonly currentState?: string | null;
  addEventListener(type: "change", listener: () => void): { remove(): void };
}

export interface Problem {
  /** "network", "app" for a bad option, label or callback, "stored" for an earlier session's lost reports, or a server's code such as "unauthorized". */
  code: string;
  message: string;
  /** The session has ended. After any other problem the client carries on by itself. */
  fatal: boolean;
}

export interface Stats extends Counts {
  connected: boolean;
}

/** One participant's stay in one room. Nothing here throws or rejects: failures go to onError. */
export class Session {
  private readonly time = new Timekeeper();
  private readonly wakefulness = new Wakefulness();
  private readonly reader = new Reader((error) => this.mistake(error));
  private readonly sent = new Roster("muted", (error) => this.mistake(error));
  private readonly received = new Roster("paused", (error) => this.mistake(error));
  private readonly outbox: Outbox;
  private readonly courier?: Courier;
  private readonly stash: Stash;
  private readonly samplers = new Map<RTCPeerConnection, Sampler>();
  /** Those that have gone since the last report. */
  private readonly detached: Sampler[] = [];
  private readonly finders: (() => void)[] = [];
  private readonly listeners = new AbortController();
  private timer?: ReturnType<typeof setTimeout>;
  private due = 0;
  private glancing?: ReturnType<typeof setTimeout>;
  private unheardMs = 0;
  private sampling: Promise<void> = Promise.resolve();
  private wasHidden = false;
  private mistakes: string[] = [];
  /** The last report is made, or no more would be taken. */
  private ended = false;
  private closing?: Promise<Stats>;
  private leaving?: Promise<void>;
  private drained?: () => void;

  /** Starts to report at once, and goes on until close() or the end of the page. */
  constructor(private readonly options: Options) {
    const { urls, token, renewToken, storage, keepUnsent = true, maxBytes = DEFAULT_MAX_BYTES } = { ...options };
    this.outbox = new Outbox(maxBytes, (seqs) => this.tellDrop(seqs));
    this.stash = new Stash(keepUnsent, storage, () =>
      this.tell({ code: "stored", message: "dropped stored reports", fatal: false }),
    );
    try {
      if (!Array.isArray(urls) || !urls.length || !token) throw new Error("urls and token are required");
      if (!(maxBytes > 0)) throw new Error("maxBytes must be a positive number");
      if (typeof TextDecoder === "undefined") throw new Error("this runtime needs a polyfill for TextDecoder");
      this.wasHidden = this.hidden;
      const route: Route = {
        urls: urls.map(baseOf),
        token: token.trim(),
        renewToken,
        onError: (code, message, fatal) => this.tell({ code, message, fatal }),
        onProgress: () => {
          this.stash.proven();
          this.storeIfHidden();
          if (this.ended && this.outbox.empty) this.drained?.();
        },
      };
      this.listen();
      this.courier = new Courier(route, this.outbox, this.time);
    } catch (error) {
      this.ended = true;
      this.tell({ code: "app", message: String(error), fatal: true });
      return;
    }
    void this.courier.run().then(() => (this.leaving ??= Promise.resolve().then(() => this.finish())));
    this.stash.deliver(this.courier.route);
    this.glance();
    // The first reading is only where counting starts. It waits for connections that are attached right away.
    this.schedule(performance.now(), false);
  }

  /** Reports on a connection until it closes, or until the returned function is called. */
  attach(connection: RTCPeerConnection, labels: Labels): () => void {
    this.samplers.set(connection, new Sampler(connection, labels, (error) => this.mistake(error)));
    return () => this.detach(connection);
  }

  /** Attaches each connection that find() returns, for libraries that make their own. It is asked ten times a second. */
  follow(find: () => RTCPeerConnection[], labels: Labels): void {
    const attachNew = () => {
      for (const connection of find()) {
        if (!this.samplers.has(connection) && !isClosed(connection)) this.attach(connection, labels);
      }
    };
    this.finders.push(attachNew);
    this.guarded(attachNew);
  }

  private detach(connection: RTCPeerConnection): void {
    const sampler = this.samplers.get(connection);
    if (sampler) this.detached.push(sampler);
    this.samplers.delete(connection);
  }

  get stats(): Stats {
    return { ...this.outbox.counts, connected: !!this.courier?.connected };
  }

  /** Makes the last report, and waits up to patienceMs for the acks. After that it tries one more post. */
  close(patienceMs = CLOSE_PATIENCE_MS): Promise<Stats> {
    return (this.closing ??= this.drain(patienceMs));
  }

  /**
   * Closes without another reading, as the call is already over. With failed, the last report says that she was cut off
   * and did not leave.
   */
  abort(failed = true): Promise<Stats> {
    this.concludeAtOnce(failed);
    return this.close();
  }

  private async drain(patienceMs: number): Promise<Stats> {
    await this.sampling;
    clearTimeout(this.timer);
    await this.sample(true, true);
    if (!this.leaving && !this.outbox.empty)
      await within(patienceMs, new Promise<void>((resolve) => (this.drained = resolve)));
    await this.leave();
    return this.stats;
  }

  private get hidden(): boolean {
    const { appState } = { ...this.options };
    if (appState) return appState.currentState === "background";
    return typeof document !== "undefined" && document.visibilityState === "hidden";
  }

  private listen(): void {
    const { signal } = this.listeners;
    const onVisibility = () => {
      this.wasHidden ||= this.hidden;
      this.courier?.send(true);
      if (this.leaving) return;
      if (this.hidden) this.storeIfHidden();
      else this.stash.erase();
    };
    const subscription = this.options.appState?.addEventListener("change", onVisibility);
    signal.addEventListener("abort", () => subscription?.remove());
    if (subscription || typeof document === "undefined") return;
    const onPageHide = ({ persisted }: PageTransitionEvent) => {
      // A page in the back-forward cache may come back, and then it has only slept.
      if (!persisted) this.concludeAtOnce();
      this.courier?.send(true);
      if (!persisted) void this.leave();
    };
    document.addEventListener("visibilitychange", onVisibility, { signal });
    addEventListener("pagehide", onPageHide, { signal });
    addEventListener("pagehide", ({ persisted }) => persisted && this.courier?.postCopy(), { signal });
    // As it closes a window, Firefox cuts one script off wherever it has got to. The second listener then finishes the first's work.
    addEventListener("pagehide", (event) => onPageHide(event), { signal });
  }

  // Readings are due on a grid. A hidden tab's timers fire only on whole seconds,
  // and one that is set a full second ahead would miss every other.
  private schedule(due: number, counted: boolean): void {
    this.due = due;
    this.timer = setTimeout(() => {
      this.sampling = this.sample(counted, false).then(() => {
        if (!this.ended) this.schedule(Math.max(due + INTERVAL_MS, performance.now() + SHORTEST_INTERVAL_MS), true);
      });
    }, due - performance.now());
  }

  private glance(): void {
    this.glancing = setTimeout(() => this.glance(), GLANCE_MS);
    for (const attachNew of this.finders) this.guarded(attachNew);
    for (const sampler of this.samplers.values()) this.guarded(() => sampler.glance());
  }

  private async sample(counted: boolean, last: boolean): Promise<void> {
    if (this.ended) return;
    for (const connection of this.samplers.keys()) {
      if (isClosed(connection)) this.detach(connection);
    }
    const samplers = [...this.samplers.values()];
    const connections = samplers.map((sampler) => sampler.connection);
    // A hidden tab's timers are late by design.
    const lateMs = this.wasHidden ? 0 : performance.now() - this.due;
    const soFar = () => this.time.soFar(this.wasHidden);
    const { moment: interval, snapshots } = await this.reader.read(connections, lateMs, soFar);
    const hidden = this.wasHidden;
    this.wasHidden = this.hidden;
    this.time.beginAfter(interval);
    const parts = samplers.map((sampler, i) => this.guarded(() => sampler.sample(snapshots[i], interval.dur)) ?? {});
    parts.push(...this.detached.splice(0).map((sampler) => this.guarded(() => sampler.farewell()) ?? {}));
    if (counted) this.conclude(interval, hidden, parts, last);
  }

  /** A closing page cannot wait for getStats(). Its last second is let go, but a longer time must not pass for idle. */
  private concludeAtOnce(failed?: boolean): void {
    const interval = this.time.soFar(this.wasHidden);
    const samplers = interval.dur > 2 * INTERVAL_MS ? [...this.samplers.values()] : [];
    const parts = samplers.map((sampler) => this.guarded(() => sampler.uncounted()) ?? {});
    if (failed) parts.push({ connection: "failed" });
    this.conclude(interval, this.wasHidden, parts, true);
  }

  /** Over a sleep, counters have changed in some other time than the interval's, so they are left out. */
  private conclude(interval: Interval, hidden: boolean, parts: Part[], last: boolean): void {
    const slept = this.wakefulness.slept(interval, parts);
    // Counts over minutes date nothing, and may span a sleep too. Yet that time must not pass for one.
    const unreported = !slept && interval.dur > LONGEST_HIDDEN_MS;
    if (unreported && !this.ended) this.outbox.skip();
    if (slept || unreported) this.record({ ...interval, dur: 0 }, hidden, [], last);
    else this.record(interval, hidden, parts, last);
  }

  private record({ t, dur, clock, end }: Interval, hidden: boolean, parts: Part[], last: boolean): void {
    if (this.ended) return;
    const report = {
      t,
      dur,
      clock,
      relay: this.relay(),
      hidden: hidden || undefined,
      last: last || undefined,
      rtt_ms: max(parts.map((part) => part.rtt_ms)),
      uplink_kbps: whole(sum(parts.map((part) => part.uplink_kbps))),
      connection: worst(parts.map((part) => part.connection)),
      responses: whole(sum(parts.map((part) => part.responses))),
      unheard_ms: this.unheard(parts, dur),
      sent: this.sent.list(parts.flatMap((part) => part.sent ?? [])),
      received: this.received.list(parts.flatMap((part) => part.received ?? [])),
    };
    const changed = this.outbox.add(report);
    if (!clock.length) this.outbox.markUndated(end);
    const urgent = this.outbox.gatherer.urgent({ ...report, seq: this.outbox.counts.made - 1 });
    this.ended ||= last;
    this.courier?.send(changed || urgent);
    this.storeIfHidden();
  }

  /** For how long no connection has heard from the relay, if every one in use can tell. */
  private unheard(parts: Part[], dur: number): number | undefined {
    const heard = parts.filter((part) => part.connection).map((part) => part.heard);
    if (heard.includes(true)) return (this.unheardMs = 0);
    if (heard.length && !heard.includes(undefined)) return (this.unheardMs += dur);
    this.unheardMs = 0;
    return undefined;
  }

  private relay(): string | undefined {
    return this.guarded(() => {
      const { relay } = this.options;
      const id = typeof relay === "function" ? relay() : relay;
      return id ? checkId("relay", id) : undefined;
    });
  }

  /** Runs what depends on the app's callbacks and objects. */
  private guarded<T>(action: () => T): T | undefined {
    try {
      return action();
    } catch (error) {
      this.mistake(error);
      return undefined;
    }
  }

  /** A phone may end a hidden page with no further event. */
  private storeIfHidden(): void {
    if (this.hidden && !this.leaving) this.store(false);
  }

  private store(leaving: boolean): boolean {
    return !!this.courier && this.stash.write(this.courier.route, this.outbox, leaving);
  }

  private leave(): Promise<void> {
    if (this.leaving) return this.leaving;
    // The stash holds far more than the last post, so what does not fit there is lost in any case.
    this.courier?.stop();
    this.outbox.keepNewest(this.outbox.newestThat(roomInStash()).length);
    const stashed = this.store(true);
    return (this.leaving = Promise.resolve(this.courier?.lastPost(stashed)).then(() => this.finish(stashed)));
  }

  private finish(stashed = false): void {
    clearTimeout(this.glancing);
    this.ended = true;
    clearTimeout(this.timer);
    this.listeners.abort();
    this.samplers.clear();
    this.courier?.stop();
    if (!stashed) this.outbox.keepNewest(0);
    if (!stashed || this.outbox.empty) this.stash.erase();
    this.stash.release();
    this.drained?.();
  }

  /** A mistake of the app's comes up at every report, and is told once. */
  private mistake(error: unknown): void {
    const message = String(error);
    if (this.mistakes.includes(message)) return;
    this.mistakes = [message, ...this.mistakes].slice(0, TOLD_MISTAKES);
    this.tell({ code: "app", message, fatal: false });
  }

  private tell(problem: Problem): void {
    const { onError } = { ...this.options };
    if (onError) shielded(() => onError(problem));
    else if (problem.fatal || problem.code === "app" || problem.code === "stored") warn(problem.message);
  }

  private tellDrop(seqs: SeqRange): void {
    const { onDrop } = this.options;
    if (onDrop) shielded(() => onDrop(seqs));
    else warn(`dropped reports ${seqs[0]} to ${seqs[1]}`);
  }
}

/** An app without types may attach anything. */
const isClosed = (connection?: RTCPeerConnection | null) => connection?.signalingState === "closed";
const warn = (message: unknown) => console.warn("freezeframe:", message);

/** A callback of the app's that throws must not break off the client's own work. */
function shielded(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    warn(error);
  }
}

function baseOf(url: string): string {
  const { protocol, origin, pathname } = new URL(url);
  if (protocol !== "http:" && protocol !== "https:") throw new Error(`${url} is not an http or https URL`);
  return origin + pathname.replace(/\/+$/, "");
}
