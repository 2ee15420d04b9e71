import type { Candidate, Choice } from "./types";

/** Longer than the server's longest patience, so it only ends a request whose connection is dead. */
const answerWaitMs = 20_000;

/** Detail is what a refused ticket may mean. */
interface Detail {
  candidates?: Candidate[];
  suggestions?: Candidate[];
  choices?: Choice[];
  /** Set if the ticket is no more than this room's id. */
  room?: string;
  /** Reports that may settle the question can still come. */
  provisional?: boolean;
}

/** Refusal is the server's reason for giving no answer, or the lack of one. */
export class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
    /** Set if asking again may work. */
    readonly retryAfterMs?: number,
    readonly detail: Detail = {},
  ) {
    super(message);
  }

  /** The people that an ambiguous name fits, or the near misses of an unknown one. */
  get people(): Candidate[] {
    return this.detail.candidates ?? this.detail.suggestions ?? [];
  }

  static from(error: unknown): Refusal {
    return error instanceof Refusal ? error : new Refusal("unreachable", "The server did not answer.", 1000);
  }
}

/** Fires "expired" when the server no longer takes the sign-in. */
export const signIn = new EventTarget();

let clockOffsetMs = 0;

/** serverNow is the time by the server's clock, to a second, as an agent's own may be minutes off. */
export const serverNow = () => Date.now() + clockOffsetMs;

/** URLs are relative to the page, which a proxy may serve under any path. */
export async function request(url: string, init: RequestInit = {}, waitMs = answerWaitMs): Promise<Response> {
  const signals = [AbortSignal.timeout(waitMs), ...(init.signal ? [init.signal] : [])];
  const response = await fetch(url, { ...init, cache: "no-store", signal: AbortSignal.any(signals) });
  // The header is rounded down to a second.
  const sent = Date.parse(response.headers.get("Date") ?? "") + 500;
  if (Math.abs(sent - serverNow()) > 2000) clockOffsetMs = sent - Date.now();
  if (response.ok) return response;
  if (response.status === 401 && url.startsWith("v1/")) signIn.dispatchEvent(new Event("expired"));
  throw await refusalOf(response);
}

export async function requestJSON<T>(url: string, init?: RequestInit): Promise<T> {
  return (await (await request(url, init)).json()) as T;
}

interface ErrorBody {
  error?: { code: string; message: string } & Detail;
}

async function refusalOf(response: Response): Promise<Refusal> {
  // A proxy in between answers in its own form.
  const { error } = (await response.json().catch(() => ({}))) as ErrorBody;
  const passing = [429, 502, 503, 504].includes(response.status) || error?.provisional;
  return new Refusal(
    error?.code ?? "unreachable",
    error?.message ?? `The server answered with status ${response.status}.`,
    passing ? 1000 * (Number(response.headers.get("Retry-After")) || 1) : undefined,
    error,
  );
}

export type Params = Record<string, string | number | undefined>;

export function query(params: Params): string {
  const given = Object.entries(params).filter(([, value]) => value !== undefined);
  return new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
}

export function roomURL(room: string, route: string, params: Params = {}): string {
  return `v1/rooms/${encodeURIComponent(room)}/${route}?${query(params)}`;
}
