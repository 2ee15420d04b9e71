import { useEffect, useMemo } from "preact/hooks";
import { useAddressField } from "../address";
import { roomURL, serverNow } from "../api/request";
import type { Episodes, Incident, SharedEpisode, Span, ViewerEpisode } from "../api/types";
import { useLoad, type Load } from "../api/useLoad";
import type { Clock } from "../clock";
import { incidentSpan, useCohortFaults } from "../parts/Incidents";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import type { Links } from "../route";
import { alone, gist, sameBlame, spanOf } from "../verdict/gist";
import { faultOf, number, plain } from "../words";
import { refreshUntilSettled } from "./refresh";
import { search, type Found } from "./search";
import type { Subject } from "./subject";
import { overlap, widen } from "./view";

/** At first the search stays near the ticket, as hours of a keynote are costly and most agents need none of it. */
const nearbyMs = 10 * 60_000;
/** A search of weeks is brought up to date as often as one of this length, since only its end is asked for again. */
const refreshedMs = 30 * 60_000;

export type Listed = Pick<Found, "episodes" | "viewers">;
export const noneListed: Listed = { episodes: [], viewers: [] };

interface Props {
  subject: Subject;
  clock: Clock;
  links: Links;
  onFound: (listed: Listed) => void;
}

function useSearch({ room, span, verdict }: Subject, whole: boolean): Load<Found> {
  const revision = gist(verdict);
  const viewers = verdict ? undefined : "true";
  // A retry or a refresh asks only for the parts that are not here.
  const settled = useMemo(() => new Map<string, Episodes>(), []);
  return useLoad<Found>(whole ? "the whole room" : "nearby", {
    keep: true,
    revision,
    refreshMs: (found) => refreshUntilSettled({ ...found, from: Math.max(found.from, found.to - refreshedMs) }),
    gather: async (ask, show) => {
      const askPart = async ({ from, to }: Span) => {
        const url = roomURL(room, "episodes", { from, to, viewers });
        const answer = settled.get(revision + url) ?? (await ask<Episodes>(url));
        if (answer.watermark >= answer.to && !answer.other_rooms_missing) settled.set(revision + url, answer);
        return answer;
      };
      return search(whole ? await ask<Span>(roomURL(room, "extent")) : widen(span, nearbyMs), askPart, show);
    },
  });
}

/** EpisodeList has the room's shared episodes and, on the room's own page, its viewers' own. Each leads to its verdict. */
export function EpisodeList({ subject, clock, links, onFound }: Props) {
  const { room, episode, verdict } = subject;
  const [reach, setReach] = useAddressField("search");
  const whole = reach === "room";
  const load = useSearch(subject, whole);
  const { data } = load;
  useEffect(() => onFound(data ?? noneListed), [data, onFound]);
  const isShown = (e: SharedEpisode) => episode && overlap(episode, spanOf(e)) && (!verdict || sameBlame(e, verdict));
  const unsettled = (end: number) => data && end > data.watermark && <span class="mark provisional">Provisional</span>;
  const periods = (spans: Span[]) => spans.map((span) => `from ${clock.period(span)}`).join(", and ");
  const searched = (found: number) => {
    if (load.loading) return "Searching…";
    if (!data) return "";
    const period = data.to > serverNow() ? `${clock.time(data.from)} to now` : clock.period(data);
    const result = `${found > 0 ? number(found) : "None"} found from ${period}`;
    if (!data.done) return `${result}. The time before that has not been searched yet.`;
    return whole && !load.refusal
      ? `${result}, which is all that is kept of the room.`
      : `${result}. Other times were not searched.`;
  };
  const crowded =
    data &&
    data.crowded.length > 0 &&
    ` There may be more ${periods(data.crowded)}, where only the costliest are listed.`;
  return (
    <>
      <section class="card" aria-label="Shared episodes">
        <div class="heading">
          <div>
            <h2>Shared episodes in this room</h2>
            <p class="quiet">
              Faults of a sender or a relay.{" "}
              {verdict ? "Open one for this person's verdict on it." : "Open one to see whom it hit."}
            </p>
          </div>
          <button onClick={() => setReach(whole ? "" : "room")}>
            {whole ? "Search only near this time" : "Search the whole room"}
          </button>
        </div>
        <Refused {...load} />
        {data?.otherRoomsMissing && (
          <p class="notice warn">
            Some other rooms on these relays could not be read, so an episode may be missing here, or blame the wrong
            side.
          </p>
        )}
        <ul class="episodes">
          {data?.episodes.map((e) => (
            <li key={`${e.start} ${e.culprit ?? ""}`}>
              <a
                href={
                  verdict
                    ? links.verdict(
                        room,
                        verdict.reading.participant,
                        alone(spanOf(e), othersThan(e, data.episodes), e.culprit),
                      )
                    : links.room(room, spanOf(e))
                }
              >
                {clock.episode(verdict && episode && isShown(e) ? { start: episode.from, end: episode.to } : e)}
              </a>
              {/* The room's search compares other streams and seconds than a ticket, so its time and count may differ a little. */}
              <span>{plain(verdict && isShown(e) ? verdict.sentence : e.sentence)}</span>
              <span class="row">
                {isShown(e) && <span class="mark">{verdict ? "This verdict" : "Shown above"}</span>}
                {unsettled(e.end)}
              </span>
            </li>
          ))}
        </ul>
        <p class="quiet small">
          {searched(data?.episodes.length ?? 0)}
          {crowded}
        </p>
      </section>
      {!verdict && (
        <section class="card" aria-label="Viewers' own episodes">
          <div>
            <h2>Viewers' own episodes</h2>
            <p class="quiet">
              What single viewers lost outside the shared episodes, be it by their own link or by a provider or app
              release that they share. Open one for its verdict.
            </p>
          </div>
          {data && <ViewerRows found={data} room={room} clock={clock} links={links} />}
          <p class="quiet small">
            {data && data.tooLarge.length > 0 && !load.loading
              ? `The room had too many viewers to list them ${periods(data.tooLarge)}. The timeline shows who was hit in any second, and a ticket on any person still gets its verdict. `
              : ""}
            {data?.tooLarge.length && data.viewers.length === 0 ? "" : searched(data?.viewers.length ?? 0)}
            {crowded}
          </p>
        </section>
      )}
    </>
  );
}

const othersThan = <E extends SharedEpisode | ViewerEpisode>(episode: E, all: E[]) =>
  all.filter((other) => other !== episode).map(spanOf);

/** A member's picture can freeze a moment before their cohort's incident is dated, and come back a moment after it. */
const datingMs = 1000;

const during = (e: ViewerEpisode, fault: Incident) =>
  e.tags?.[fault.tag ?? ""] === fault.value && overlap(spanOf(e), widen(incidentSpan(fault), datingMs));

function ViewerRows({ found, room, clock, links }: { found: Found; room: string; clock: Clock; links: Links }) {
  const { viewers, episodes, watermark } = found;
  const faults = useCohortFaults(viewers.some((e) => e.tags) ? found : undefined);
  const rivals = (e: ViewerEpisode) => [...episodes, ...viewers.filter((other) => other.participant === e.participant)];
  return (
    <>
      <Refused {...faults} effect="A fault of a provider or an app release may be behind some of these." />
      <ul class="episodes">
        {viewers.map((e, i) => {
          const fault = faults.data?.incidents.find((incident) => during(e, incident));
          return (
            <li key={i}>
              <a href={links.verdict(room, e.participant, alone(spanOf(e), othersThan(e, rivals(e))))}>
                {clock.episode(e)}
              </a>
              <span>
                <Name of={e} />
                {fault && (
                  <>
                    , during a <a href={links.incident(fault.id)}>{faultOf(fault)}</a>
                  </>
                )}
              </span>
              <span class="row">{e.end > watermark && <span class="mark provisional">Provisional</span>}</span>
            </li>
          );
        })}
      </ul>
    </>
  );
}
