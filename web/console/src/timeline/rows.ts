// Which rows the timeline has, and in what order.

import type { Audience, Kind, Person, Someone, Timeline, Track } from "../api/types";
import { nameOf, plain, relayName } from "../words";
import {
  audienceCells,
  coverageCells,
  lossCells,
  movementCells,
  partCells,
  presentCells,
  unlessMissing,
  uplinkCells,
  type Cells,
} from "./cells";

export interface Row {
  id: string;
  label: string;
  /** The page that the label leads to, for the time at the cursor. */
  href?: (cursor: number) => string;
  cells: Cells;
  /** Rows that break this one down, shown on request. */
  parts?: Row[];
  /** Its parts are relays, worst first, which are loaded only once such a row is opened. */
  byRelay?: boolean;
}

export interface Group {
  id: string;
  title: string;
  rows: Row[];
}

const kinds: Record<Kind, string> = { audio: "Sound", video: "Picture", screen: "Screen share" };
const id = (...parts: string[]) => JSON.stringify(parts);

export function personRow(room: Timeline, person: Person): Row {
  const sender = (participant: string) =>
    nameOf(room.senders.find((s) => s.participant === participant) ?? { participant });
  return {
    id: id("person", person.participant),
    label: nameOf(person),
    cells: lossCells(room, person, person.lost_ms),
    parts: person.streams.map((stream) => ({
      id: id(stream.from, stream.track, stream.kind),
      label: `${kinds[stream.kind]} from ${sender(stream.from)}`,
      cells: lossCells(room, person, stream.lost_ms),
    })),
  };
}

export function comparison(room: Timeline): Group {
  const everyone = {
    id: "everyone",
    label: "Everyone",
    cells: unlessMissing(room, audienceCells(room, room.everyone)),
  };
  return {
    id: "comparison",
    title: room.person ? "This person against the room" : "All viewers",
    rows: [...(room.person ? [personRow(room, room.person)] : []), everyone],
  };
}

/** senders has those in `first` first, in that order. The rest are by name, so that panning does not reorder them. */
export function senders(room: Timeline, first: string[]): Group[] {
  const rank = ({ participant }: Someone) => (first.includes(participant) ? first.indexOf(participant) : first.length);
  const people = [
    ...new Map(room.tracks.map((track) => [track.from, { participant: track.from, name: track.name }])).values(),
  ];
  people.sort((a, b) => rank(a) - rank(b) || nameOf(a).localeCompare(nameOf(b)));
  return people.map((who) => {
    const uplinks = room.senders.filter((uplink) => uplink.participant === who.participant);
    const tracks = room.tracks
      .filter((track) => track.from === who.participant)
      .sort((a, b) => a.track.localeCompare(b.track));
    return {
      id: id("sender", who.participant),
      title: `${uplinks[0]?.role === "host" ? "Host" : "Sender"}: ${nameOf(who)}`,
      rows: [
        ...uplinks.map((uplink) => ({
          id: id("uplink", uplink.session),
          label: uplinks.length > 1 ? `Upload (${plain(uplink.session)})` : "Upload",
          cells: uplinkCells(room, uplink),
        })),
        ...tracks.map((track) => trackRow(room, track)),
      ],
    };
  });
}

const sum = (column: number[]) => column.reduce((a, b) => a + b, 0);
const shareHit = ({ hit, watching }: Audience) => sum(hit) / (1 + sum(watching));

function trackRow(room: Timeline, track: Track): Row {
  return {
    id: id(track.from, track.track, track.kind),
    label: `${kinds[track.kind]} at viewers`,
    cells: partCells(room, track),
    byRelay: true,
    parts: (track.relays ?? [])
      .map((relay) => ({ relay, share: shareHit(relay) }))
      .sort((a, b) => b.share - a.share)
      .map(({ relay }) => ({
        id: relay.relay,
        label: relayName(relay.relay),
        cells: partCells(room, relay),
      })),
  };
}

/** relays has this person's and those that are blamed, and then the worst hit until there are `most`. */
export function relays(room: Timeline, blamed: string[], most: number): Group {
  const named = new Set([...blamed, ...(room.person?.sessions.flatMap((session) => session.relays) ?? [])]);
  const ranked = room.relays.map((on) => ({
    on,
    weight: named.has(on.relay) ? Infinity : shareHit(on),
  }));
  const shown = ranked
    .sort((a, b) => b.weight - a.weight)
    .slice(0, Math.max(most, ranked.filter(({ on }) => named.has(on.relay)).length));
  const rows = shown.map(({ on }) => ({ id: on.relay, label: relayName(on.relay), cells: partCells(room, on) }));
  return {
    id: "relays",
    title: "Viewers by relay",
    rows: rows.sort((a, b) => a.id.localeCompare(b.id, "en", { numeric: true })),
  };
}

export function census(room: Timeline): Group {
  return {
    id: "census",
    title: "The room",
    rows: [
      { id: "present", label: "Present", cells: presentCells(room) },
      { id: "joins", label: "Joined", cells: movementCells(room.joins) },
      { id: "leaves", label: "Left", cells: movementCells(room.leaves) },
      { id: "reports", label: "Reports", cells: coverageCells(room) },
    ],
  };
}
