// What each step of the timeline means. Nothing is "fine" unless a report says so.

import type { Audience, Census, Grid, Person, Timeline, Upload } from "../api/types";
import { count, duration, number, percent, rough } from "../words";

/**
 * fine, trouble: reports say so. missing: reports are owed. off: nothing was being sent or watched.
 * amount: a number that is neither good nor bad. absent: there was nobody to report.
 */
export type State = "fine" | "trouble" | "missing" | "off" | "amount" | "absent";

export interface Cell {
  state: State;
  /** The bar's height, from 0 to 1. */
  level: number;
  /** Only the cell under the cursor is put into words. */
  words: () => string;
}

export type Cells = (step: number) => Cell;

/** A sender's loss below this share is repaired without anyone noticing. */
const notableLoss = 0.02;
/** In a large audience about 1% are always hit by their own links. In red, they would hide the episodes. */
const usualShare = 0.02;
const largeAudience = 200;
/** A shorter gap in a person's reports could hide no episode. */
const notableGapMs = 400;
/** From this many on, two counts do not fit beside a row. */
const manyReports = 10_000;

export const flat = (state: State, words: string): Cell => ({
  state,
  level: state === "missing" ? 1 : 0,
  words: () => words,
});
const at = (column: number[], step: number) => column[step] ?? 0;
type Delivery = Pick<Census, "reports" | "expected">;
const owed = (room: Delivery, step: number) => Math.max(0, at(room.expected, step) - at(room.reports, step));
const missing = flat("missing", "reports missing");

/** Reports end about a second apart, so now and then a second holds none. Its neighbour speaks for it. */
function reportingStep(reports: number[], step: number, stepMs: number): number | undefined {
  if (at(reports, step) > 0) return step;
  return stepMs === 1000 && at(reports, step - 1) > 0 && at(reports, step + 1) > 0 ? step + 1 : undefined;
}

/** hitOf is how rows and the panel beside them say how many were hit. */
export const hitOf = (hit: number, among: number, estimated = false) =>
  `${rough(estimated)}${number(hit)} of ${number(among)}`;

/** shareCells shows how many of some number were hit. */
export function shareCells(hits: number[], totals: number[], estimated = false): Cells {
  return (step) => {
    const [hit, among] = [at(hits, step), at(totals, step)];
    if (among === 0 && hit === 0) return flat("absent", "nobody watching");
    if (hit === 0) return flat("fine", `all ${rough(estimated)}${number(among)} fine`);
    const usual = among >= largeAudience && hit < usualShare * among;
    return {
      state: usual ? "fine" : "trouble",
      level: Math.min(1, hit / among),
      words: () => `${hitOf(hit, among, estimated)} hit`,
    };
  };
}

/** unlessMissing keeps a row of viewers from being fine while more than the usual few have not reported. Those may be the ones who were hit. */
export function unlessMissing(room: Delivery, cells: Cells): Cells {
  return (step) => {
    const [cell, expected, lacking] = [cells(step), at(room.expected, step), owed(room, step)];
    if (cell.state === "trouble" || lacking === 0 || lacking < usualShare * expected) return cell;
    return { state: "missing", level: lacking / expected, words: () => `${percent(lacking, expected)} missing` };
  };
}

/** partCells is for some of the room's viewers, such as one relay's. Each who is watching has made a report a second. */
export function partCells(room: Timeline, part: Audience): Cells {
  const reports = part.watching.map((watching) => (watching * room.step) / 1000);
  const expected = reports.map((made, step) => made + at(part.missing ?? [], step));
  return unlessMissing({ reports, expected }, audienceCells(room, part));
}

export function audienceCells(room: Timeline, { hit, watching, quiet }: Audience): Cells {
  const share = shareCells(hit, watching, room.estimated);
  return (step) => {
    if (at(hit, step) > 0) return share(step);
    if (at(watching, step) === 0) return owed(room, step) > 0 ? missing : share(step);
    return 2 * at(quiet, step) <= at(watching, step) ? share(step) : flat("off", "nothing sent");
  };
}

export function uplinkCells(room: Delivery & Grid, uplink: Upload): Cells {
  const peak = Math.max(1, ...uplink.uplink_kbps.map((kbps) => kbps ?? 0));
  return (wanted) => {
    const step = reportingStep(uplink.reports, wanted, room.step);
    if (step === undefined) return owed(room, wanted) > 0 ? missing : flat("absent", "no report");
    const kbps = uplink.uplink_kbps[step] ?? null;
    const [lost, packets] = [uplink.lost[step] ?? 0, uplink.packets[step] ?? 0];
    const rate = () => (kbps === null ? "speed not known" : `${number(kbps)} kbit/s`);
    if (lost > 0 && lost >= notableLoss * packets) {
      return {
        state: "trouble",
        level: lost / Math.max(lost, packets),
        words: () => `${rate()}, ${percent(lost, packets)} lost`,
      };
    }
    return kbps === null ? flat("missing", rate()) : { state: "amount", level: kbps / peak, words: rate };
  };
}

/** lossCells shows what a person lost, on one stream or on their worst. */
export function lossCells(
  room: Delivery,
  person: Grid & Pick<Person, "stays" | "reports" | "missing_ms">,
  lostMs: (number | null)[],
): Cells {
  return (step) => {
    const lost = lostMs[step] ?? null;
    const missingMs = at(person.missing_ms ?? [], step);
    if (lost === 0 && missingMs >= notableGapMs) {
      return { state: "missing", level: missingMs / person.step, words: () => `${duration(missingMs)} missing` };
    }
    if (lost === 0) return flat("fine", "fine");
    if (lost !== null) return { state: "trouble", level: lost / person.step, words: () => `lost ${duration(lost)}` };
    const from = person.from + step * person.step;
    if (!person.stays.some((stay) => stay.joined_at < from + person.step && from < (stay.left_at ?? Infinity))) {
      return flat("absent", "not in the room");
    }
    if (reportingStep(person.reports, step, person.step) !== undefined) return flat("off", "not watching");
    return owed(room, step) > 0 ? missing : flat("absent", "no report");
  };
}

export function presentCells(room: Timeline): Cells {
  // The server counts at a step's end. The other rows count whoever was there during it, so those who left are added.
  const during = room.present.map((present, step) => present + at(room.leaves, step));
  const peak = Math.max(1, ...during);
  return (step) => {
    // Those who are in a live room have no end to their stay, but that says nothing of the time to come.
    if (room.from + step * room.step >= room.extent.to && at(room.expected, step) === 0)
      return flat("absent", "no reports");
    const present = at(during, step);
    return present === 0
      ? flat("absent", "nobody")
      : { state: "amount", level: present / peak, words: () => count(present, "session") };
  };
}

export function movementCells(column: number[]): Cells {
  const peak = Math.max(1, ...column);
  return (step) => {
    const n = at(column, step);
    return n === 0 ? flat("absent", "none") : { state: "amount", level: n / peak, words: () => number(n) };
  };
}

export function coverageCells(room: Census): Cells {
  return (step) => {
    const [expected, lacking] = [at(room.expected, step), owed(room, step)];
    if (expected === 0) return flat("absent", "none due");
    if (lacking === 0) return flat("fine", "all in");
    return {
      state: "missing",
      level: lacking / expected,
      words: () =>
        `${expected < manyReports ? `${number(lacking)} of ${number(expected)}` : percent(lacking, expected)} missing`,
    };
  };
}
