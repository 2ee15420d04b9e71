// The pages, and the addresses that stand for them.

import { useCallback, useLayoutEffect, useState } from "preact/hooks";
import { amendAddress, setAddress } from "./address";
import { query } from "./api/request";
import type { Span, Verdict } from "./api/types";
import { focusOn, show, viewInAddress } from "./timeline/view";

/** Question is a ticket once it has been read: it means the same whenever it is asked. */
export interface Question extends Span {
  room: string;
  participant: string;
  /** Chooses among episodes that no span sets apart. */
  culprit?: string | undefined;
  /** What the verdict answers first. */
  complaint?: string | undefined;
}

/** Ticket is the text, and when it was written. Without `at`, that is when it is first asked. */
export interface Ticket {
  q?: string | undefined;
  at?: number | undefined;
}

/** Zones goes from each page to the next, so that a zone which one ticket named is never taken for the agent's choice. */
interface Zones {
  tz: string;
  /** The zone beside the box, if a ticket named another and the page's times are in that. */
  box?: string | undefined;
}

export type Route = Page & Pick<Zones, "box">;

type Page =
  | { page: "home"; tz?: string | undefined }
  | ({ page: "ask"; q: string; tz: string; participant?: string | undefined } & Ticket)
  // With `moved`, the agent has gone on from the ticket to another episode or person.
  // With `early`, the ticket was read while its verdict was provisional, so another reading may yet be the better one.
  | ({ page: "verdict"; tz: string; moved?: string | undefined; early?: string | undefined } & Ticket & Question)
  | { page: "issued"; room: string; id: string; tz: string }
  | ({ page: "room"; room: string; tz: string } & Partial<Span>)
  | { page: "summary"; summary: string; tz: string; from?: number | undefined; to?: number | undefined }
  | { page: "incident"; incident: string; tz: string }
  | ({ page: "relay"; relay: string; tz: string } & Partial<Span>)
  | { page: "person"; participant: string; tz: string };

/** parseTime takes a time from an address, which anybody may have mistyped. */
export const parseTime = (text = "") => (/^[1-9]\d{0,13}$/.test(text) ? Number(text) : undefined);

export function parseRoute(fragment: string): Route {
  const fields = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  const {
    q,
    tz = "UTC",
    room,
    relay,
    participant,
    culprit,
    complaint,
    id,
    moved,
    early,
    box,
    summary,
    incident,
  } = fields;
  const [from = NaN, to = NaN, at] = [fields.from, fields.to, fields.at].map(parseTime);
  const ticket = { ...(q && { q }), ...(at && { at }) };
  const zones = { ...(box && { box }), tz };
  const span = from < to ? { from, to } : {};
  if (room && id) return { page: "issued", room, id, ...zones };
  if (room && participant)
    return {
      page: "verdict",
      ...ticket,
      ...zones,
      room,
      participant,
      from,
      to,
      ...(culprit && { culprit }),
      ...(complaint && { complaint }),
      ...(moved && { moved }),
      ...(early && { early }),
    };
  if (q) return { page: "ask", ...ticket, q, ...zones, participant };
  if (room) return { page: "room", room, ...zones, ...span };
  // A summary may leave one end to the room.
  const ends = from >= to ? {} : { ...(from && { from }), ...(to && { to }) };
  if (summary) return { page: "summary", summary, ...zones, ...ends };
  if (incident) return { page: "incident", incident, ...zones };
  if (relay) return { page: "relay", relay, ...zones, ...span };
  return participant ? { page: "person", participant, ...zones } : { page: "home", tz: fields.tz };
}

/** routeFor is where a text in the ticket box leads. */
export function routeFor(q: string, tz: string, at?: number): Route {
  const relay = /^relay\s+(\S+)$/i.exec(q)?.[1];
  return relay ? { page: "relay", relay, tz } : { page: "ask", q, tz, at };
}

export function href(route: Route): string {
  return "#" + query({ ...route, page: undefined });
}

export function questionOf({ reading }: Verdict): Question {
  const { room, participant, from, to, culprit, complaint, complaints } = reading;
  return { room, participant, from, to, culprit, complaint: complaints?.join(",") ?? complaint };
}

/** Links makes the addresses of the pages that one page leads to, in its zones and with its ticket. */
export class Links {
  private readonly zones: Zones;
  private readonly ticket: Ticket;

  constructor({ box, tz, q, at }: Zones & Ticket) {
    this.zones = { box, tz };
    this.ticket = { q, at };
  }

  /** A verdict covers an hour at most, and the server takes whole ms. */
  verdict(room: string, participant: string, { from, to, culprit }: Span & Pick<Question, "culprit">) {
    const span = { from: Math.floor(from), to: Math.ceil(Math.min(to, Math.floor(from) + 3_600_000)) };
    const { q, at } = this.ticket;
    return href({ page: "verdict", q, at, ...this.zones, room, participant, ...span, culprit, moved: q && "1" });
  }

  /** A room opens with its cursor in the middle of the span, unless another second is given. */
  room(room: string, span?: Span, cursor?: number) {
    const page = href({ page: "room", room, ...this.zones, from: span?.from, to: span?.to });
    return span && cursor ? `${page}&${query({ shown: viewInAddress(show(focusOn(span), cursor)) })}` : page;
  }

  relay = (relay: string, span?: Span) => href({ page: "relay", relay, ...this.zones, from: span?.from, to: span?.to });
  summary = (room: string, span?: Span) =>
    href({ page: "summary", summary: room, ...this.zones, from: span?.from, to: span?.to });
  incident = (id: string) => href({ page: "incident", incident: id, ...this.zones });
  person = (participant: string) => href({ page: "person", participant, ...this.zones });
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

/** useVisit follows the address. Its last result changes the zone of the page, which otherwise stays as it is. */
export function useVisit(): [Visit, Go, (tz: string) => void] {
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
    setAddress(href(route), replace ? "replace" : "push");
    if (!replace) scrollTo(0, 0);
    setVisit(({ serial }) => ({ route, serial: serial + 1, seed }));
  });
  const setZone = (tz: string) => {
    amendAddress({ tz, box: undefined });
    setVisit((old) => ({ ...old, route: { ...old.route, tz, box: undefined } }));
  };
  return [visit, go, setZone];
}

/** useOwnGo is the `go` of one page. It does nothing once that page has gone, so a slow answer cannot replace the next one. */
export function useOwnGo(go: Go): Go {
  const [visit] = useState(() => new AbortController());
  useLayoutEffect(() => () => visit.abort(), [visit]);
  return useCallback<Go>(
    (route, options) => {
      if (!visit.signal.aborted) go(route, options);
    },
    [go, visit],
  );
}
