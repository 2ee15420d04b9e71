import type { Span, Verdict } from "../api/types";
import { judgedSpan } from "../verdict/gist";

/** Subject is what a room's timeline is opened for: a verdict, or the room alone. */
export interface Subject {
  room: string;
  /** The time that was asked about. */
  span: Span;
  /** The episode to open on. */
  episode: Span | undefined;
  verdict?: Verdict;
}

export function subjectOf(verdict: Verdict): Subject {
  const { room, from, to } = verdict.reading;
  return { room, span: { from, to }, episode: judgedSpan(verdict), verdict };
}
