// Keeps unacknowledged reports for the next session in this tab. A frozen viewer reloads the page, and those reports are the evidence.
//
// Reports stay with the token of their own session, so they can never pass for another's.

import { type Bytes } from "./bytes.js";
import { decodeReport } from "./codec.js";
import { Courier, type Route } from "./courier.js";
import { type Kept, Outbox, joined } from "./outbox.js";
import type { SeqRange } from "./report.js";
import { Timekeeper } from "./timekeeper.js";

/** The form's version, and then the time of writing. */
const PREFIX = "freezeframe.1.";
/** With MAX_ENTRIES, a tenth of the storage that browsers give an origin. It is 15 minutes with six tracks. */
const MAX_CHARS = 128 << 10;
const MAX_ENTRIES = 4;
const MAX_AGE_MS = 3_600_000;

/** What the client needs of sessionStorage. It must answer at once, as an app may be ended at any moment. */
export interface Store {
  readonly length: number;
  key(index: number): string | null | undefined;
  getItem(key: string): string | null | undefined;
  setItem(key: string, value: string): void;
  removeItem(key: string): void;
}

interface Entry {
  urls: string[];
  token: string;
  dropped: SeqRange[];
  /** Some reports were only in memory as this was written. The session that finds it must tell of their loss. */
  partial?: boolean;
  /** Each report's row, and its layout unless the one before has the same. */
  reports: [row: string, layout?: string][];
}

/** The entries that a session of this page is looking after. */
const taken = new Set<string>();
/** The stashes of this page's sessions that have not ended. */
const delivering = new Set<Stash>();

const toText = (bytes: Bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
const toBytes = (text: string) => Uint8Array.from(atob(text), (char) => char.charCodeAt(0));

/** Storage may be forbidden or full, and then reports live in memory only. */
function attempt<T>(action: () => T): T | undefined {
  try {
    return action();
  } catch {
    return undefined;
  }
}

/** Accepts reports, newest first, for as long as an entry has room for them. */
export function roomInStash(): (report: Kept) => boolean {
  let bytes = 0;
  let newer: Kept | undefined;
  return (report) => {
    bytes += 6 + report.row.length + (report.layout === newer?.layout ? 0 : 4 + report.layout.length);
    newer = report;
    return (bytes * 4) / 3 <= MAX_CHARS;
  };
}

export class Stash {
  private readonly storage?: Store;
  private own?: string;
  private present?: Route;
  private readonly unproven: (() => void)[] = [];
  private readonly couriers = new Map<string, Courier>();

  constructor(
    enabled: boolean,
    storage: Store | undefined,
    /** Hears of an earlier session's entry that is removed unsaved. */
    private readonly onLoss: () => void,
  ) {
    if (enabled) this.storage = storage ?? attempt(() => sessionStorage);
  }

  /** Replaces this session's entry with the newest reports that fit, and says whether that worked. */
  write({ urls, token }: Route, outbox: Outbox, leaving: boolean): boolean {
    const { storage, own } = this;
    if (!storage || outbox.empty) {
      this.erase();
      return false;
    }
    const reports = outbox.newestThat(roomInStash()).map(({ row, layout }, i, kept) => {
      return layout === kept[i - 1]?.layout ? [toText(row)] : [toText(row), toText(layout)];
    });
    const leftOut = outbox.reports.slice(0, -reports.length || undefined).map(({ seq }): SeqRange => [seq, seq]);
    const dropped = joined([...outbox.ranges, ...leftOut]);
    const key = `${PREFIX}${Date.now()}.${Math.random().toString(36).slice(2)}`;
    const put = (key: string) =>
      !!attempt(() => {
        this.prune(own ? MAX_ENTRIES : MAX_ENTRIES - 1);
        const partial = leftOut.length > 0 || (!leaving && this.holdsEvicted());
        storage.setItem(key, JSON.stringify({ urls, token, dropped, partial, reports }));
        if (key !== own) this.erase();
        return taken.add((this.own = key));
      });
    // The old entry stays until the new one is written. Where there is no room for both, it is overwritten.
    return put(key) || (!!own && put(own));
  }

  erase(): void {
    if (this.own) this.remove(this.own);
    this.own = undefined;
  }

  /** Delivers what earlier sessions have left. An entry stays until it is saved or refused, so it outlasts further reloads. */
  deliver(present = this.present): void {
    this.present = present;
    delivering.add(this);
    for (const key of attempt(() => this.prune(MAX_ENTRIES)) ?? []) {
      if (!taken.has(key) && !attempt(() => this.start(key))) this.remove(key, true);
    }
  }

  /** Hears that the present session's token has saved something. */
  proven(): void {
    for (const resume of this.unproven.splice(0)) resume();
  }

  /** Leaves all entries to the next session, which may have begun already. */
  release(): void {
    delivering.delete(this);
    if (this.holdsEvicted()) this.onLoss();
    for (const [key, courier] of this.couriers) {
      courier.stop();
      taken.delete(key);
    }
    this.couriers.clear();
    if (this.own) taken.delete(this.own);
    this.own = undefined;
    for (const heir of delivering) heir.deliver();
  }

  /** Whether an entry that is being delivered has lost its place in the storage, and so ends with this session. */
  private holdsEvicted(): boolean {
    return [...this.couriers.keys()].some((key) => !attempt(() => this.storage?.getItem(key)));
  }

  private start(key: string): boolean {
    const { urls, token, dropped, partial, reports } = JSON.parse(this.storage?.getItem(key) ?? "") as Entry;
    const outbox = new Outbox(Infinity, () => undefined, dropped);
    let layout = toBytes("");
    for (const [row, changed] of reports) {
      if (changed) layout = toBytes(changed);
      const report = decodeReport({ layout, row: toBytes(row) });
      outbox.add(report, report.seq);
    }
    let refusal: string;
    const carry = (urls: string[], token: string) => {
      const onProgress = () => outbox.empty && courier.stop();
      const onError = (code: string) => (refusal = code);
      const courier: Courier = new Courier({ urls, token, onError, onProgress }, outbox, new Timekeeper());
      this.couriers.set(key, courier);
      return courier.run();
    };
    // The present token seconds one of the same person that has expired. It goes only to the present addresses.
    // It may itself be waiting for its renewal, so its refusal counts only once that very token has saved something.
    const second = async () => {
      const { present } = this;
      for (let tried; present && refusal === "unauthorized" && this.couriers.has(key) && tried !== present.token;) {
        await carry(present.urls, `${token}.${(tried = present.token)}`);
        if (outbox.empty) return;
        await new Promise<void>((resume) => this.unproven.push(resume));
      }
    };
    const done = () => this.couriers.delete(key) && this.remove(key, !outbox.empty || partial);
    carry(urls, token).then(second).then(done, done);
    taken.add(key);
    return true;
  }

  /** Removes all entries but the newest few that are not too old, and returns those. */
  private prune(keep: number): string[] {
    const { storage } = this;
    const keys = Array.from({ length: storage?.length ?? 0 }, (_, i) => storage?.key(i) ?? "");
    const ours = keys.filter((key) => key.startsWith(PREFIX)).sort();
    const fresh = ours.filter((key) => Math.abs(Date.now() - parseInt(key.slice(PREFIX.length))) < MAX_AGE_MS);
    const kept = fresh.slice(-keep);
    // One that is taken is in memory too.
    for (const key of ours) if (!kept.includes(key)) this.remove(key, !taken.has(key));
    return kept;
  }

  private remove(key: string, lost?: boolean): void {
    taken.delete(key);
    attempt(() => this.storage?.removeItem(key));
    if (lost) this.onLoss();
  }
}
