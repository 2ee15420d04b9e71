import { request } from "../api/request";
import type { Status } from "../api/types";

/** Affected is an incident's affected.csv, and what it says of each room, costliest first. */
export interface Affected {
  file: Blob;
  status: Status;
  people: number;
  lostMs: number;
  rooms: { room: string; people: number; lostMs: number }[];
}

const cell = `("(?:[^"]|"")*"|[^,\\n]*)`;
const row = new RegExp(`${cell},${cell},([^,]*),[^\\n]*\\n`, "gy");

/** textOf undoes a cell's quotes, and the apostrophes that keep a spreadsheet from running it. */
const textOf = (text: string) =>
  (text.startsWith('"') ? text.slice(1, -1).replaceAll('""', '"') : text).replace(
    /(^|[,;|\t\r\n])'(?=[\p{Z}"]*[=+\-@＝＋－＠])/gu,
    "$1",
  );

/** The server reads everybody for a list, and works on one for up to so long. */
const listWaitMs = 30 * 60_000;

export async function askAffected(id: string): Promise<Affected> {
  const response = await request(`v1/incidents/${encodeURIComponent(id)}/affected.csv`, {}, listWaitMs);
  const file = await response.blob();
  const text = await file.text();
  const all: Affected = {
    file,
    status: response.headers.get("Freezeframe-Status") as Status,
    people: 0,
    lostMs: 0,
    rooms: [],
  };
  // The rows come in order of room.
  for (const [, room = "", , seconds] of text.slice(text.indexOf("\n") + 1).matchAll(row)) {
    let own = all.rooms.at(-1);
    if (own?.room !== room) {
      own = { room, people: 0, lostMs: 0 };
      all.rooms.push(own);
    }
    for (const sum of [own, all]) {
      sum.people++;
      sum.lostMs += 1000 * Number(seconds);
    }
  }
  all.rooms = all.rooms.map((own) => ({ ...own, room: textOf(own.room) })).sort((a, b) => b.lostMs - a.lostMs);
  return all;
}
