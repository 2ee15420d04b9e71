// The page's state lives in the URL's fragment, so that Back and reloading work, and no ticket reaches a proxy's log.

import { useLayoutEffect, useState } from "preact/hooks";
import { query } from "./api/request";
import type { Span, Verdict } from "./api/types";

/** Question is a ticket once it has been read: it means the same whenever it is asked. */
export interface Question extends Span {
  room: string;
  participant: string;
}

/** Ticket is the text, and when it was written. Without `at`, that is when it is first asked. */
export interface Ticket {
  q?: string | undefined;
  at?: number | undefined;
}

export type Route =
  | { page: "home" }
  | ({ page: "ask"; q: string; tz: string; participant?: string | undefined } & Ticket)
  // With `moved`, the agent has gone on from the ticket to another episode or person.
  | ({ page: "verdict"; tz: string; moved?: string | undefined } & Ticket & Question)
  | { page: "issued"; room: string; id: string; tz: string }
  | ({ page: "room"; room: string; tz: string } & Partial<Span>)
  | ({ page: "relay"; relay: string; tz: string } & Partial<Span>)
  | { page: "person"; participant: string; tz: string };

export function parseRoute(fragment: string): Route {
  const fields = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  const { q, tz = "UTC", room, relay, participant, id, moved } = fields;
  const [from, to] = [Number(fields.from), Number(fields.to)];
  const ticket = { ...(q && { q }), ...(fields.at && { at: Number(fields.at) }) };
  const span = from < to ? { from, to } : {};
  if (room && id) return { page: "issued", room, id, tz };
  if (room && participant)
    return { page: "verdict", ...ticket, tz, room, participant, from, to, ...(moved && { moved }) };
  if (q) return { page: "ask", ...ticket, q, tz, participant };
  if (room) return { page: "room", room, tz, ...span };
  if (relay) return { page: "relay", relay, tz, ...span };
  return participant ? { page: "person", participant, tz } : { page: "home" };
}

/** routeFor is where a text in the ticket box leads. */
export function routeFor(q: string, tz: string, at?: number): Route {
  const relay = /^relay\s+(\S+)$/i.exec(q)?.[1];
  return relay ? { page: "relay", relay, tz } : { page: "ask", q, tz, at };
}

export function href(route: Route): string {
  return "#" + query({ ...route, page: undefined });
}

export function questionOf({ reading: { room, participant, from, to } }: Verdict): Question {
  return { room, participant, from, to };
}

/** Links makes the addresses of the pages that one page leads to, in its zone and with its ticket. */
export class Links {
  constructor(
    private readonly tz: string,
    private readonly ticket: Ticket = {},
  ) {}

  /** A verdict covers an hour at most, and the server takes whole ms. */
  verdict(room: string, participant: string, { from, to }: Span) {
    const span = { from: Math.floor(from), to: Math.ceil(Math.min(to, Math.floor(from) + 3_600_000)) };
    const { q, at } = this.ticket;
    return href({ page: "verdict", q, at, tz: this.tz, room, participant, ...span, moved: q && "1" });
  }

  room = (room: string, span?: Span) => href({ page: "room", room, tz: this.tz, from: span?.from, to: span?.to });
  relay = (relay: string, span?: Span) => href({ page: "relay", relay, tz: this.tz, from: span?.from, to: span?.to });
  person = (participant: string) => href({ page: "person", participant, tz: this.tz });
}

export interface Visit {
  route: Route;
  /** Differs between two visits to one route, so that asking again is asking afresh. */
  serial: number;
  /** The route's verdict, if the page before already has it. */
  seed?: Verdict;
}

/** With `replace`, the visit takes the place in the history of the one that led to it. */
export type Go = (route: Route, options?: { replace?: boolean; seed?: Verdict }) => void;

export function useVisit(): [Visit, Go] {
  const [visit, setVisit] = useState<Visit>({ route: parseRoute(location.hash), serial: 0 });
  // A plain effect runs a frame later, and would miss a change in between.
  useLayoutEffect(() => {
    const follow = () => {
      setVisit(({ serial }) => ({ route: parseRoute(location.hash), serial: serial + 1 }));
      scrollTo(0, 0);
    };
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  const [go] = useState<Go>((): Go => (route, { replace, seed } = {}) => {
    history[replace ? "replaceState" : "pushState"](null, "", href(route));
    setVisit(({ serial }) => ({ route, serial: serial + 1, seed }));
  });
  return [visit, go];
}
