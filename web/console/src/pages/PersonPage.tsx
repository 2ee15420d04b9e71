import { useMemo, useState } from "preact/hooks";
import { query, roomURL } from "../api/request";
import type { Span, Stay, Verdict } from "../api/types";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import { useTitle } from "../parts/useTitle";
import { Links, type Route } from "../route";
import { Pending } from "../verdict/Case";
import { mayLackEpisodes, spanOf } from "../verdict/gist";
import { blameInWords, duration, nameOf, plain } from "../words";

const hourMs = 3_600_000;
/** Each hour of a stay is a ticket to the cluster, so only the latest are judged unasked. */
const hoursAtOnce = 12;
const shortestHalvedMs = 60_000;
/** Halves overlap, as a verdict leaves out an episode that only touches its span. */
const overlapMs = 5000;

interface Context {
  participant: string;
  clock: Clock;
  links: Links;
}

/** PersonPage answers "has this happened before?": a person's stays in all rooms, each with its episodes. */
export function PersonPage({ route: { participant, tz } }: { route: Route & { page: "person" } }) {
  const clock = useMemo(() => new Clock(tz), [tz]);
  const [next, setNext] = useState<string>();
  const [mostHours, setMostHours] = useState(hoursAtOnce);
  const load = useLoad<{ sessions: Stay[]; next?: string }>(
    `v1/people/${encodeURIComponent(participant)}/sessions?${query({ next })}`,
  );
  const stays = load.data?.sessions ?? [];
  const who = { participant, name: stays.find((stay) => stay.name)?.name };
  useTitle(nameOf(who));
  if (!load.data) return load.refusal ? <Refused {...load} whole /> : <Pending />;
  const hours = hoursOf(stays);
  const older = load.data.next;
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
        {hours.slice(0, mostHours).map((hour) => (
          <Hour
            key={`${hour.room} ${hour.from}`}
            hour={hour}
            participant={participant}
            clock={clock}
            links={new Links(tz)}
          />
        ))}
      </ul>
      {(hours.length > mostHours || older) && (
        <button
          class="link"
          onClick={() => {
            const shownAll = hours.length <= mostHours;
            if (shownAll) setNext(older);
            setMostHours(shownAll ? hoursAtOnce : mostHours + hoursAtOnce);
          }}
        >
          Show older stays
        </button>
      )}
    </section>
  );
}

type RoomSpan = Span & { room: string };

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
    // A wild timestamp must not make a stay of years.
    Array.from({ length: Math.min(31 * 24, Math.ceil((to - from) / hourMs)) }, (_, i) => ({
      room,
      from: from + i * hourMs,
      to: Math.min(to, from + (i + 1) * hourMs),
    })),
  );
  return hours.sort((a, b) => b.from - a.from);
}

function Hour({ hour, ...context }: { hour: RoomSpan } & Context) {
  const { room, from, to } = hour;
  const { participant, clock, links } = context;
  const load = useVerdict(hour, participant);
  const { data } = load;
  return (
    <li>
      <span>
        {clock.dayAndMinute(from)} to {clock.minute(to)}
        <br />
        <a href={links.room(room, { from, to })}>
          Room <bdi>{plain(room)}</bdi>
        </a>
      </span>
      <div>
        {data && episodesOf(data).length === 0 && (
          <a href={links.verdict(room, participant, { from, to })}>{blameInWords(data)}</a>
        )}
        <Episodes load={load} span={hour} starts={{ from: -Infinity, to: Infinity }} {...context} />
      </div>
      <span class="row">{data?.status === "provisional" && <span class="mark provisional">Provisional</span>}</span>
    </li>
  );
}

const useVerdict = ({ room, from, to }: RoomSpan, participant: string) =>
  useLoad<Verdict>(roomURL(room, "verdict", { participant, from, to }));

function episodesOf(verdict: Verdict) {
  const { start, end, other_episodes = [] } = verdict;
  const worst = start !== undefined && end !== undefined ? [{ start, end, blame: verdict }] : [];
  return [...worst, ...other_episodes].sort((a, b) => a.start - b.start);
}

/** Part is a span to judge. An episode may lie in two, so it is listed by the one whose `starts` has its start. */
type Part = { span: RoomSpan; starts: Span } & Context;

function Half(part: Part) {
  return <Episodes load={useVerdict(part.span, part.participant)} {...part} />;
}

/** Episodes lists a verdict's. If that has all that it can hold, it asks for each half of the span instead. */
function Episodes({ load, span, starts, ...context }: { load: ReturnType<typeof useVerdict> } & Part) {
  const { participant, clock, links } = context;
  const { data } = load;
  const full = data && mayLackEpisodes(data);
  if (full && span.to - span.from > shortestHalvedMs) {
    const middle = Math.round((span.from + span.to) / 2000) * 1000;
    return (
      <>
        <Half span={{ ...span, to: middle + overlapMs }} starts={{ ...starts, to: middle }} {...context} />
        <Half span={{ ...span, from: middle - overlapMs }} starts={{ ...starts, from: middle }} {...context} />
      </>
    );
  }
  const episodes = (data ? episodesOf(data) : []).filter(({ start }) => starts.from <= start && start < starts.to);
  return (
    <>
      {load.loading && <span class="quiet">Judging…</span>}
      <Refused {...load} />
      {episodes.map((episode) => (
        <p key={episode.start}>
          <a href={links.verdict(span.room, participant, spanOf(episode))}>
            {clock.second(episode.start)}, for {duration(episode.end - episode.start)}
          </a>
          {episode.blame && <strong>: {blameInWords(episode.blame)}</strong>}
        </p>
      ))}
      {full && <p class="quiet">There may be more in this time.</p>}
    </>
  );
}
