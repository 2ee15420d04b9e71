import { useEffect, useRef, useState } from "preact/hooks";
import { query, Refusal, requestJSON, type Params } from "./request";

const longestBackoffMs = 15_000;

export interface Load<T> {
  data?: T | undefined;
  /** Why the latest attempt failed. Older data may stand beside it. */
  refusal?: Refusal | undefined;
  /** When the next attempt is due, if one is. */
  retryAt?: number | undefined;
  /** True until the present URL has an answer or a refusal. */
  loading: boolean;
  retry: () => void;
}

/** Ask makes one of a load's requests, which ends with the load. */
export type Ask = <A>(url: string, init?: RequestInit) => Promise<A>;

interface Options<T> {
  /** Makes an answer out of several requests, and may show it as it grows. The URL is then only the answer's name. */
  gather?: (ask: Ask, show: (part: T) => void) => Promise<T>;
  /** The first URL's answer, if it is at hand. */
  seed?: T | undefined;
  /** How long after this answer to ask again, if at all. */
  refreshMs?: (data: T) => number | undefined;
  /** Parameters that have the server hold a refresh until there is news. The time that it is held counts toward refreshMs. */
  hold?: (data: T) => Params;
  /** A new URL is asked for at once, unless it comes this soon after the last. Then it must stand this long first. */
  settleMs?: number;
  /** Shows the last URL's answer until the new one's has come. */
  keep?: boolean;
  /** Goes on asking while the page is hidden. */
  urgent?: boolean;
  /** A change asks again. */
  revision?: string;
  /** A body to post, and a token to send. They must not change while the URL stays. */
  body?: string;
  bearer?: string;
}

type State<T> = Pick<Load<T>, "data" | "refusal" | "retryAt"> & { url?: string | undefined };

/** useLoad keeps a URL's answer at hand. It retries passing refusals, and rests while the page is hidden. */
export function useLoad<T>(url: string | undefined, options: Options<T> = {}): Load<T> {
  const [state, setState] = useState<State<T>>(options.seed ? { url, data: options.seed } : {});
  const [attempt, setAttempt] = useState(0);
  const latest = useRef(options);
  latest.current = options;
  const seed = useRef(options.seed);
  const changedAt = useRef(-Infinity);

  useEffect(() => {
    if (url === undefined) {
      // An answer that is wanted again later, such as how far a room has come, may no longer hold then.
      setState((old) => (old.url === undefined ? old : {}));
      return;
    }
    const stop = new AbortController();
    const { signal } = stop;
    let timer: number | undefined;
    let failures = 0;
    let answered = false;
    let held: Params | undefined;
    let askedAt = performance.now();

    const after = (ms: number | undefined) => {
      if (ms === undefined) return;
      timer = window.setTimeout(() => {
        if (document.hidden && !latest.current.urgent)
          document.addEventListener("visibilitychange", load, { once: true, signal });
        else load();
      }, ms);
    };
    const succeed = (data: T) => {
      if (signal.aborted) return;
      failures = 0;
      answered = true;
      setState({ url, data });
      const ms = latest.current.refreshMs?.(data);
      const heldMs = held ? performance.now() - askedAt : 0;
      held = latest.current.hold?.(data);
      after(ms && Math.max(0, ms - heldMs));
    };
    const fail = (error: unknown) => {
      if (signal.aborted) return;
      // A server may refuse to hold a request that it would answer.
      held = undefined;
      const refusal = Refusal.from(error);
      const wait = refusal.retryAfterMs && backoff(refusal.retryAfterMs, failures++);
      const retryAt = wait && Date.now() + wait;
      setState((old) => ({
        url,
        refusal,
        retryAt,
        data: old.url === url || latest.current.keep ? old.data : undefined,
      }));
      after(wait);
    };
    const { body, bearer } = latest.current;
    const headers = {
      ...(body && { "Content-Type": "application/json" }),
      ...(bearer && { Authorization: `Bearer ${bearer}` }),
    };
    const ask: Ask = (address, init) => requestJSON(address, { ...init, signal });
    // A refresh does not put a part in the place of a whole answer.
    const show = (data: T) => {
      if (!signal.aborted && !answered) setState({ url, data });
    };
    const load = () => {
      askedAt = performance.now();
      const address = held ? `${url}&${query(held)}` : url;
      const answer =
        latest.current.gather?.(ask, show) ?? ask<T>(address, { headers, body, method: body ? "POST" : "GET" });
      answer.then(succeed, fail);
    };

    const { settleMs = 0 } = latest.current;
    const hurried = performance.now() - changedAt.current < settleMs;
    changedAt.current = performance.now();
    if (seed.current) succeed(seed.current);
    else timer = window.setTimeout(load, hurried ? settleMs : 0);
    seed.current = undefined;
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, [url, attempt, options.revision]);

  const retry = () => setAttempt((n) => n + 1);
  if (state.url === url) return { ...state, loading: false, retry };
  return { data: options.keep ? state.data : undefined, loading: url !== undefined, retry };
}

/** The random part keeps the agents that one storm turned away from coming back together. */
function backoff(leastMs: number, failures: number): number {
  return Math.max(leastMs, Math.min(longestBackoffMs, leastMs * 1.5 ** failures)) * (1 + Math.random() / 2);
}
