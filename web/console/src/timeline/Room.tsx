import { useEffect, useState } from "preact/hooks";
import { useAddressField } from "../address";
import { roomURL } from "../api/request";
import type { Episodes, SharedEpisode, Someone, Span, Timeline } from "../api/types";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { Refused } from "../parts/Refused";
import type { Links } from "../route";
import { gist } from "../verdict/gist";
import { duration } from "../words";
import { Chart } from "./Chart";
import { Controls } from "./Controls";
import { EpisodeList, noneListed } from "./EpisodeList";
import { Moment } from "./Moment";
import { refreshUntilSettled } from "./refresh";
import type { Steer } from "./Scrubber";
import type { Subject } from "./subject";
import { useView } from "./useView";
import { focusOn, gridFor, length, longestSpan, show, widen, type View } from "./view";

/** A zoom or pan that goes on asks for nothing more until it has rested this long. */
const settleMs = 150;
/** Hours of a keynote take the cluster seconds to search for shared episodes, which each pan would ask of it again. */
const longestSearch = 100 * 60_000;
/** How often a view of the whole room asks how far the room has come. */
const followMs = 5000;

interface Props {
  subject: Subject;
  clock: Clock;
  links: Links;
  live: boolean;
  opened: Someone | undefined;
  onOpen: (who?: Someone) => void;
  /** Is told of the shared episodes that are listed. */
  onEpisodes?: (episodes: SharedEpisode[]) => void;
}

function askedView({ span, episode = span }: Subject): View {
  return show(span, (episode.from + episode.to) / 2);
}

function firstView(subject: Subject): View {
  const { span, episode, verdict } = subject;
  // An episode of the room's that did not hit this person is still what the agent came to see.
  if (episode ?? length(span) < 60_000) return focusOn(episode ?? span);
  return verdict ? askedView(subject) : show(span, span.to - 5000);
}

/** useRoomView is the time on show. After `showWhole` it grows with a live room, until the agent pans or zooms. */
function useRoomView(subject: Subject) {
  const [view, setView] = useView(() => firstView(subject), subject.episode !== undefined);
  const [whole, setWhole] = useAddressField("whole");
  const extent = useLoad<Span>(whole ? roomURL(subject.room, "extent") : undefined, { refreshMs: () => followMs });
  const all = extent.data;
  useEffect(() => {
    if (!all) return;
    setView(({ cursor }) => {
      // Of a room that is too long to show, the end is kept in view if the cursor is near enough.
      const from = Math.max(all.from, Math.min(cursor - 5000, all.to + 10_000 - longestSpan));
      return show(widen({ from, to: all.to }, 5000), cursor);
    });
  }, [all, setView]);
  const steer: Steer = (change) =>
    setView((old) => {
      const next = change(old);
      if (Math.abs(next.from - old.from) + Math.abs(next.to - old.to) >= 1) setWhole("");
      return next;
    });
  return { view, steer, extent, showWhole: () => setWhole("1") };
}

/** Room is the timeline and the episodes. It alone renders again as the view moves. */
export function Room({ subject, clock, links, live, opened, onOpen, onEpisodes }: Props) {
  const { room, episode, verdict } = subject;
  const { view, steer, extent, showWhole } = useRoomView(subject);
  const [by, setBy] = useState<"relay">();
  const [listed, setListed] = useState(noneListed);
  useEffect(() => onEpisodes?.(listed.episodes), [listed, onEpisodes]);
  const revision = gist(verdict);
  const participant = verdict?.reading.participant;
  const timeline = useLoad<Timeline>(roomURL(room, "timeline", { ...gridFor(view), participant, by }), {
    keep: true,
    settleMs,
    revision,
    refreshMs: refreshUntilSettled,
  });
  const { data } = timeline;
  const searching = data?.episodes_omitted === true && length(data) <= longestSearch;
  const apart = useLoad<Episodes>(searching ? roomURL(room, "episodes", { from: data.from, to: data.to }) : undefined);
  return (
    <>
      <section class="card timeline" aria-label="Timeline" id="timeline">
        <div class="heading">
          <div class="row">
            <h2>Timeline</h2>
            <span class="quiet showing" aria-busy={timeline.loading}>
              {duration(length(view))}
              {!live && ", as the room is known now"}
              {timeline.loading && ", loading…"}
            </span>
          </div>
          <Controls steer={steer}>
            {episode && (
              <button onClick={() => steer(() => focusOn(episode))}>
                {verdict ? "The episode" : "The time opened"}
              </button>
            )}
            {verdict && <button onClick={() => steer(() => askedView(subject))}>The time searched</button>}
            <button onClick={showWhole}>Whole room</button>
          </Controls>
        </div>
        <Refused {...([timeline, extent].find((load) => load.refusal) ?? apart)} />
        {extent.data && length(extent.data) > longestSpan && (
          <p class="notice">
            The room runs from {clock.period(extent.data)}, and only {duration(longestSpan)} of it fit here. The list of
            episodes below can search all of it.
          </p>
        )}
        {data && (
          <div class="split">
            <div>
              <Chart
                subject={subject}
                room={data}
                episodes={(data.episodes_omitted ? apart.data : data)?.episodes}
                searching={searching}
                listed={listed}
                view={view}
                steer={steer}
                clock={clock}
                links={links}
                opened={opened}
                onClose={() => onOpen()}
                onByRelay={() => setBy("relay")}
              />
              <Legend estimated={data.estimated} />
            </div>
            <Moment room={room} at={view.cursor} chart={data} clock={clock} revision={revision} onOpen={onOpen} />
          </div>
        )}
      </section>
      <EpisodeList subject={subject} clock={clock} links={links} onFound={setListed} />
    </>
  );
}

function Legend({ estimated }: { estimated: boolean }) {
  return (
    <>
      <ul class="legend" aria-label="Legend">
        <li class="key-fine">{estimated ? "Fine, or only the usual few" : "Fine"}</li>
        <li class="key-trouble">Loss</li>
        <li class="key-missing">Reports missing</li>
        <li class="key-off">Off or not watching</li>
        <li class="key-amount">Speed or number</li>
        <li class="key-unsettled">Can still change</li>
      </ul>
      <p class="quiet small" id="timeline-keys">
        {estimated && "This much of the room is too large to count one by one, so counts marked ≈ are estimates. "}
        Drag to scrub, and drag the times to pan. <kbd>Ctrl</kbd> and the wheel zoom. Keys: <kbd>←</kbd> <kbd>→</kbd>{" "}
        step, <kbd>+</kbd> <kbd>−</kbd> zoom, <kbd>PgUp</kbd> <kbd>PgDn</kbd> pan, <kbd>n</kbd> <kbd>p</kbd> next and
        previous episode.
      </p>
    </>
  );
}
