import type { SharedEpisode, Span, Verdict } from "../api/types";

export const spanOf = (episode: { start: number; end: number }): Span => ({ from: episode.start, to: episode.end });

export function judgedSpan({ start, end }: Verdict): Span | undefined {
  return start === undefined || end === undefined ? undefined : { from: start, to: end };
}

/**
 * gist changes when the evidence on the page has to be loaded again. The digest would not do: in a live room
 * it can change with every refresh, and a keynote's evidence would be asked for again before it had come.
 */
export const gist = (v?: Verdict) => [v?.status, v?.side, v?.cause, v?.culprit].join();

/** Episodes that overlap by less than this may only seem to, as each is dated to about a second. */
const leastTogetherMs = 1500;

/** otherFaults are the room's episodes that blame somebody else during the one that was judged. */
export function otherFaults(verdict: Verdict, episodes: SharedEpisode[]): SharedEpisode[] {
  const { start = 0, end = 0, side, culprit } = verdict;
  return episodes.filter(
    (e) =>
      Math.min(e.end, end) - Math.max(e.start, start) >= leastTogetherMs && (e.side !== side || e.culprit !== culprit),
  );
}

/** leastApartMs is the shortest part of an episode that a verdict can be asked about. */
const leastApartMs = 500;

/** apartFrom is the longest part of a span outside the judged episode. Asking about more would give the same verdict again. */
export function apartFrom(judged: Span | undefined, span: Span): Span | undefined {
  if (!judged) return span;
  const [before, after] = [
    { from: span.from, to: Math.min(span.to, judged.from) },
    { from: Math.max(span.from, judged.to), to: span.to },
  ];
  const longer = before.to - before.from > after.to - after.from ? before : after;
  const whole = longer.from === span.from && longer.to === span.to;
  return whole || longer.to - longer.from >= leastApartMs ? longer : undefined;
}

/** listedEpisodes is the most other episodes that a verdict has. */
export const listedEpisodes = 20;

export const mayLackEpisodes = ({ other_episodes = [] }: Verdict) => other_episodes.length >= listedEpisodes;
