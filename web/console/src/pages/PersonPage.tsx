import { useEffect, useMemo, useState } from "preact/hooks";
import { useAddressField } from "../address";
import { query, roomURL } from "../api/request";
import type { Blame, Cohort, Span, Stay, Verdict } from "../api/types";
import { useLoad, type Ask } from "../api/useLoad";
import { Clock } from "../clock";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import { useTitle } from "../parts/useTitle";
import { Links, type Route } from "../route";
import { cut, joinParts } from "../spans";
import { Pending } from "../verdict/Case";
import { alone, mayLackEpisodes, sameBlame, spanOf } from "../verdict/gist";
import { blameInWords, nameOf, plain } from "../words";

const hourMs = 3_600_000;
/** A wild timestamp must not make a stay of years. */
const longestStayMs = 31 * 24 * hourMs;
/** Each hour of a stay is a ticket to the cluster, so only the latest are judged unasked. */
const hoursAtOnce = 12;
const shortestHalvedMs = 60_000;
/** Halves overlap, as a verdict leaves out an episode that only touches its span. */
const overlapMs = 5000;
const provisionalRefreshMs = 10_000;

type RoomSpan = Span & { room: string };
const keyOf = ({ room, from, to }: RoomSpan) => `${from} ${to} ${room}`;

interface Stays {
  sessions: Stay[];
  next?: string | undefined;
}

interface Episode {
  start: number;
  end: number;
  blame?: Blame;
  cohort?: Cohort | undefined;
}

const alike = (a: Episode, b: Episode) => a.start === b.start || !a.blame || !b.blame || sameBlame(a.blame, b.blame);

/** PersonPage answers "has this happened before?": a person's stays in all rooms, each with its episodes. */
export function PersonPage({ route: { participant, tz, box } }: { route: Route & { page: "person" } }) {
  const clock = useMemo(() => new Clock(tz), [tz]);
  const [unfolded, unfold] = useAddressField("hours");
  const mostHours = Math.max(hoursAtOnce, Number(unfolded) || 0);
  const [found, setFound] = useState<Record<string, Episode[]>>({});
  const load = useLoad<Stays>(`the latest ${mostHours} hours`, {
    keep: true,
    gather: (ask) => askStays(ask, participant, mostHours),
  });
  const stays = load.data?.sessions ?? [];
  const who = { participant, name: stays.find((stay) => stay.name)?.name };
  useTitle(nameOf(who));
  if (!load.data) return load.refusal ? <Refused {...load} whole /> : <Pending />;
  const hours = hoursOf(stays);
  const shown = hours.slice(0, mostHours);
  const listed = listOnce(shown, found);
  return (
    <section class="card" aria-label="Stays">
      <div>
        <h1>
          <Name of={who} /> {who.name && <bdi class="quiet">{plain(participant)}</bdi>}
        </h1>
        <p class="quiet">
          {stays.length > 0
            ? `Their stays, newest first and an hour at a time, in ${clock.zone}.`
            : "They have no stay that is still kept."}
        </p>
      </div>
      <ul class="episodes whole stays">
        {shown.map((hour) => (
          <Hour
            key={keyOf(hour)}
            hour={hour}
            listed={listed.get(hour) ?? []}
            onFound={setFound}
            participant={participant}
            clock={clock}
            links={new Links({ tz, box })}
          />
        ))}
      </ul>
      <Refused {...load} />
      {(hours.length > mostHours || load.data.next) && (
        <button class="link" onClick={() => unfold(String(mostHours + hoursAtOnce))}>
          Show older stays
        </button>
      )}
    </section>
  );
}

/** askStays follows the server's pages until their sessions fill more hours than are shown. */
async function askStays(ask: Ask, participant: string, mostHours: number): Promise<Stays> {
  const all: Stays = { sessions: [] };
  do {
    const page = await ask<Stays>(`v1/people/${encodeURIComponent(participant)}/sessions?${query({ next: all.next })}`);
    all.sessions.push(...page.sessions);
    all.next = page.next;
  } while (all.next && hoursOf(all.sessions).length <= mostHours);
  return all;
}

/** hoursOf joins the sessions that a rejoin or a second device makes, and cuts them into spans that a verdict covers. */
function hoursOf(stays: Stay[]): RoomSpan[] {
  const joined: RoomSpan[] = [];
  for (const { room, joined_at, last_seen } of stays.toReversed()) {
    const [from, to] = [
      Math.floor(joined_at / 1000) * 1000,
      Math.ceil(Math.max(last_seen, joined_at + 1) / 1000) * 1000,
    ];
    const before = joined.findLast((span) => span.room === room && from <= span.to + 5 * 60_000);
    if (before) before.to = Math.max(before.to, to);
    else joined.push({ room, from, to });
  }
  const hours = joined.flatMap(({ room, from, to }) =>
    cut({ from, to: Math.min(to, from + longestStayMs) }, hourMs).map((hour) => ({ room, ...hour })),
  );
  return hours.sort((a, b) => b.from - a.from);
}

/** listOnce gives an episode that two hours have found to the one in which it began. */
function listOnce(hours: RoomSpan[], found: Record<string, Episode[]>): Map<RoomSpan, Episode[]> {
  const listed = new Map<RoomSpan, Episode[]>();
  for (const room of new Set(hours.map((hour) => hour.room))) {
    const inRoom = hours.filter((hour) => hour.room === room).reverse();
    const joined = joinParts(
      inRoom.map((hour) => found[keyOf(hour)] ?? []),
      alike,
    );
    inRoom.forEach((hour, i) => listed.set(hour, joined[i] ?? []));
  }
  return listed;
}

interface Judged {
  verdict: Verdict;
  episodes: Episode[];
  mayLackSome: boolean;
}

/** judge lists a span's episodes. If its verdict has all that it can hold, it asks for each half of the span instead. */
async function judge(ask: Ask, participant: string, span: RoomSpan): Promise<Judged> {
  const { room, from, to } = span;
  const verdict = await ask<Verdict>(roomURL(room, "verdict", { participant, from, to }));
  const mayLackSome = mayLackEpisodes(verdict);
  if (!mayLackSome || to - from <= shortestHalvedMs) {
    const { start, end, other_episodes = [] } = verdict;
    const worst =
      start !== undefined && end !== undefined ? [{ start, end, blame: verdict, cohort: verdict.cohort }] : [];
    return { verdict, mayLackSome, episodes: [...worst, ...other_episodes].sort((a, b) => a.start - b.start) };
  }
  const middle = Math.round((from + to) / 2000) * 1000;
  const halves = await Promise.all([
    judge(ask, participant, { ...span, to: middle + overlapMs }),
    judge(ask, participant, { ...span, from: middle - overlapMs }),
  ]);
  const episodes = halves.map((half) => half.episodes);
  return { verdict, mayLackSome: halves.some((half) => half.mayLackSome), episodes: joinParts(episodes, alike).flat() };
}

/** withSides asks for the verdict on each episode that has no side, as one verdict judges only the costliest few. */
async function withSides(ask: Ask, participant: string, room: string, judged: Judged): Promise<Judged> {
  const withSide = async (episode: Episode): Promise<Episode> => {
    if (episode.blame) return episode;
    const { from, to } = apart(episode, judged.episodes);
    const verdict = await ask<Verdict>(roomURL(room, "verdict", { participant, from, to }));
    return verdict.side === "none" ? episode : { ...episode, blame: verdict, cohort: verdict.cohort };
  };
  // One at a time, as each hour on the page does the same.
  const episodes = [];
  for (const episode of judged.episodes) episodes.push(await withSide(episode));
  return { ...judged, episodes };
}

const apart = (episode: Episode, all: Episode[]) =>
  alone(spanOf(episode), all.filter((other) => other !== episode).map(spanOf), episode.blame?.culprit);

interface HourProps {
  hour: RoomSpan;
  /** Those of its episodes that no earlier hour lists. */
  listed: Episode[];
  onFound: (change: (found: Record<string, Episode[]>) => Record<string, Episode[]>) => void;
  participant: string;
  clock: Clock;
  links: Links;
}

function Hour({ hour, listed, onFound, participant, clock, links }: HourProps) {
  const { room, from, to } = hour;
  const key = keyOf(hour);
  const load = useLoad<Judged>(key, {
    gather: async (ask, show) => {
      const judged = await judge(ask, participant, hour);
      show(judged);
      return withSides(ask, participant, room, judged);
    },
    refreshMs: ({ verdict }) => (verdict.status === "provisional" ? provisionalRefreshMs : undefined),
  });
  const { data } = load;
  useEffect(() => onFound((found) => ({ ...found, [key]: data?.episodes ?? [] })), [data, key, onFound]);
  return (
    <li>
      <span>
        {clock.dayAndSpan({ from: from - (from % 60_000), to: Math.ceil(to / 60_000) * 60_000 })}
        <br />
        <a href={links.room(room, { from, to })}>
          Room <bdi>{plain(room)}</bdi>
        </a>
      </span>
      <div>
        {load.loading && <span class="quiet">Judging…</span>}
        <Refused {...load} />
        {data?.episodes.length === 0 && (
          <a href={links.verdict(room, participant, { from, to })}>{blameInWords(data.verdict)}</a>
        )}
        {data?.episodes.some(({ start }) => start < from && listed.every((e) => e.start !== start)) && (
          <span class="quiet">An episode of the hour before runs on into this one.</span>
        )}
        {listed.map((episode, i) => (
          <p key={i}>
            <a href={links.verdict(room, participant, apart(episode, listed))}>{clock.episode(episode)}</a>
            {episode.blame && <strong>: {blameInWords({ ...episode.blame, cohort: episode.cohort })}</strong>}
          </p>
        ))}
        {data?.mayLackSome && <p class="quiet">There may be more in this time.</p>}
      </div>
      <span class="row">
        {data?.verdict.status === "provisional" && <span class="mark provisional">Provisional</span>}
      </span>
    </li>
  );
}
