import { useEffect, useState } from "preact/hooks";
import { requestJSON, roomURL, serverNow } from "../api/request";
import type { Episodes, SharedEpisode, Span } from "../api/types";
import { useAction } from "../api/useAction";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import type { Links } from "../route";
import { gist, spanOf } from "../verdict/gist";
import { duration, plain } from "../words";
import { refreshUntilSettled } from "./refresh";
import type { Subject } from "./subject";
import { length, longestSpan, overlap, show, widen } from "./view";

/** At first the search stays near the ticket, as hours of a keynote are costly and most agents need none of it. */
const nearbyMs = 10 * 60_000;

interface Props {
  subject: Subject;
  clock: Clock;
  links: Links;
  onFound: ((episodes: SharedEpisode[]) => void) | undefined;
}

/** EpisodeList has the room's shared episodes and, on the room's own page, its viewers' own. Each leads to its verdict. */
export function EpisodeList({ subject: { room, span, episode, verdict }, clock, links, onFound }: Props) {
  const [wider, setWider] = useState<Span>();
  const { from, to } =
    wider ?? (length(span) < longestSpan / 2 ? widen(span, nearbyMs) : { ...span, to: span.from + longestSpan / 2 });
  const load = useLoad<Episodes>(roomURL(room, "episodes", { from, to, viewers: verdict ? undefined : "true" }), {
    keep: true,
    revision: gist(verdict),
    refreshMs: refreshUntilSettled,
  });
  const searchAll = useAction(async () => {
    const all = show(await requestJSON<Span>(roomURL(room, "extent")), span.from);
    setWider({ from: Math.floor(all.from), to: Math.ceil(all.to) });
  });
  const { data } = load;
  useEffect(() => onFound?.(data?.episodes ?? []), [data, onFound]);
  const isShown = (e: SharedEpisode) =>
    episode && overlap(episode, spanOf(e)) && (!verdict || (e.side === verdict.side && e.culprit === verdict.culprit));
  const when = ({ start, end }: { start: number; end: number }) =>
    `${clock.second(start)}, for ${duration(end - start)}`;
  const unsettled = (end: number) => data && end > data.watermark && <span class="mark provisional">Provisional</span>;
  const searched = (found: number) =>
    load.loading
      ? "Searching…"
      : data &&
        `${found > 0 ? "Searched" : "None found"} from ${clock.minute(data.from)} to ${data.to > serverNow() ? "now" : clock.minute(data.to)}.`;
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
          <button onClick={searchAll.run}>Search the whole room</button>
        </div>
        <Refused {...load} />
        <Refused refusal={searchAll.refusal} retry={searchAll.run} />
        {data?.other_rooms_missing && (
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
                  verdict ? links.verdict(room, verdict.reading.participant, spanOf(e)) : links.room(room, spanOf(e))
                }
              >
                {when(e)}
              </a>
              {/* The room's search compares other streams and seconds than a ticket, so its count may differ a little. */}
              <span>{plain(verdict && isShown(e) ? verdict.sentence : e.sentence)}</span>
              <span class="row">
                {isShown(e) && <span class="mark">{verdict ? "This verdict" : "Shown above"}</span>}
                {unsettled(e.end)}
              </span>
            </li>
          ))}
        </ul>
        <p class="quiet small">{searched(data?.episodes.length ?? 0)}</p>
      </section>
      {!verdict && (
        <section class="card" aria-label="Viewers' own episodes">
          <div>
            <h2>Viewers' own episodes</h2>
            <p class="quiet">What single viewers lost outside the shared episodes. Open one for its verdict.</p>
          </div>
          <ul class="episodes">
            {data?.viewers?.map((e) => (
              <li key={`${e.start} ${e.participant}`}>
                <a href={links.verdict(room, e.participant, spanOf(e))}>{when(e)}</a>
                <Name of={e} />
                <span class="row">{unsettled(e.end)}</span>
              </li>
            ))}
          </ul>
          <p class="quiet small">
            {data?.viewers_omitted
              ? "This much of the room is too large to list them. The timeline shows who was hit in any second."
              : searched(data?.viewers?.length ?? 0)}
          </p>
        </section>
      )}
    </>
  );
}
