import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { amendAddress } from "../address";
import { serverNow, type Refusal } from "../api/request";
import type { Choice, Side, Verdict } from "../api/types";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import { href, Links, questionOf, type Go, type Route } from "../route";
import { Pending } from "../verdict/Case";
import { duration, plain } from "../words";

type AskRoute = Route & { page: "ask" };

/** Asking has the server read a ticket. From then on the page holds the question. */
export function Asking({ route, go }: { route: AskRoute; go: Go }) {
  const { q, tz, participant } = route;
  // "5 minutes ago" must not move while the agent chooses, or while a refusal is tried again.
  const [at] = useState(() => route.at ?? serverNow());
  useLayoutEffect(() => amendAddress({ at }), [at]);
  const load = useLoad<Verdict>("v1/verdict", { body: JSON.stringify({ q, tz, at, participant }) });
  const { data, refusal } = load;
  const room = refusal?.detail.room;
  useEffect(() => {
    if (data) {
      const box = data.reading.tz === tz ? undefined : tz;
      const early = data.status === "provisional" ? "1" : undefined;
      go(
        { page: "verdict", q, at, box, tz: data.reading.tz, ...questionOf(data), early },
        { replace: true, seed: data },
      );
    }
    if (room) go({ page: "room", room, tz }, { replace: true });
  }, [data, room, go, q, at, tz]);

  if (!refusal || room) return <Pending />;
  if (refusal.people.length > 0) return <WhichPerson route={{ ...route, at }} refusal={refusal} />;
  if (refusal.detail.choices) return <WhichTime route={{ ...route, at }} refusal={refusal} />;
  return <Refused {...load} whole effect={refusal.detail.provisional ? "Reports can still come." : undefined} />;
}

interface Props {
  route: AskRoute;
  refusal: Refusal;
}

const personHeadings = new Map([
  ["ambiguous", "Which person do you mean?"],
  ["invalid", "Who had the trouble?"],
]);

function Awaited({ refusal }: { refusal: Refusal }) {
  if (!refusal.detail.provisional) return null;
  return (
    <p class="notice warn">
      Reports on a time that this ticket may mean are still awaited, and may settle this. This page updates itself.
    </p>
  );
}

function WhichPerson({ route, refusal }: Props) {
  const clock = new Clock(route.tz);
  return (
    <section class="card">
      <div role="alert">
        <h1>{personHeadings.get(refusal.code) ?? "Did you mean one of these people?"}</h1>
        <p class="quiet">{plain(refusal.message)}</p>
      </div>
      <Awaited refusal={refusal} />
      <ul class="choices">
        {refusal.people.map((who) => (
          <li key={who.participant}>
            <a href={href({ ...route, participant: who.participant })}>
              <Name of={who} />
              <small>
                {who.role && `${who.role}, `}
                <bdi>{plain(who.participant)}</bdi>
                {who.room && <bdi>, in room {plain(who.room)}</bdi>}
                {who.last_seen && `, last seen ${clock.dayAndMinute(who.last_seen)}`}
              </small>
            </a>
          </li>
        ))}
      </ul>
    </section>
  );
}

const timeHeadings = new Map([
  ["not_found", "They were not there then. Did you mean one of these?"],
  ["unknown_room", "No such room. Did you mean one of these?"],
]);

const sides: Partial<Record<Side, string>> = {
  sender: "on the sender's side",
  relay: "on our relay",
  viewer: "on the viewer's side",
};

/** Known is what the reports show of a choice's time. It says nothing of a time that was not judged. */
function Known({ choice: { episode, clear }, awaited }: { choice: Choice; awaited?: boolean | undefined }) {
  if (clear) return <small>No episode then</small>;
  if (!episode) return awaited ? <small>Not known yet</small> : null;
  const side = episode.side && sides[episode.side];
  return (
    <small>
      <span class="hit">An episode</span> of {duration(episode.end - episode.start)}
      {side && `, ${side}`}
    </small>
  );
}

function WhichTime({ route: { q, at, tz }, refusal }: Props) {
  const { choices = [] } = refusal.detail;
  return (
    <section class="card">
      <div role="alert">
        <h1>{timeHeadings.get(refusal.code) ?? "Which time do you mean?"}</h1>
        <p class="quiet">{plain(refusal.message)}</p>
      </div>
      <Awaited refusal={refusal} />
      <ul class="choices">
        {choices.map((choice, i) => {
          const { text, room, participant, from, to, complaint } = choice;
          return (
            <li key={i}>
              <a href={href({ page: "verdict", q, at, tz, room, participant, from, to, complaint })}>
                {plain(text)}
                <Known choice={choice} awaited={refusal.detail.provisional} />
              </a>
            </li>
          );
        })}
      </ul>
      {choices[0] && <a href={new Links({ tz }).person(choices[0].participant)}>All their stays and episodes</a>}
    </section>
  );
}
