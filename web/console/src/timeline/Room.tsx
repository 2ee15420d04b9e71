import { useState } from "preact/hooks";
import { roomURL } from "../api/request";
import type { Episodes, Someone, Timeline, Verdict } from "../api/types";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { Refused } from "../parts/Refused";
import { duration } from "../words";
import { gist, judgedSpan } from "../verdict/gist";
import { Chart } from "./Chart";
import { Moment } from "./Moment";
import { refreshUntilSettled } from "./refresh";
import { SharedEpisodes } from "./SharedEpisodes";
import { focusOn, gridFor, length, pan, show, widen, zoom, type View } from "./view";

/** A zoom or pan that goes on asks for nothing more until it has rested this long. */
const settleMs = 150;
/** Hours of a keynote take the cluster seconds to search for shared episodes, which each pan would ask of it again. */
const longestSearch = 100 * 60_000;

function ticketView(verdict: Verdict): View {
  const { from, to } = judgedSpan(verdict) ?? verdict.reading;
  return show(verdict.reading, (from + to) / 2);
}

interface Props {
  verdict: Verdict;
  clock: Clock;
  live: boolean;
  opened: Someone | undefined;
  onOpen: (who?: Someone) => void;
}

/** Room is the timeline and the shared episodes. It alone renders again as the view moves. */
export function Room({ verdict, clock, live, opened, onOpen }: Props) {
  const { room, participant } = verdict.reading;
  const judged = judgedSpan(verdict);
  const [view, steer] = useState(() => (judged ? focusOn(judged) : ticketView(verdict)));
  const [by, setBy] = useState<"relay">();
  const revision = gist(verdict);
  const timeline = useLoad<Timeline>(roomURL(room, "timeline", { ...gridFor(view), participant, by }), {
    keep: true,
    settleMs,
    revision,
    refreshMs: refreshUntilSettled,
  });
  const { data } = timeline;
  const searching = data?.episodes_omitted === true && length(data) <= longestSearch;
  const apart = useLoad<Episodes>(searching ? roomURL(room, "episodes", { from: data.from, to: data.to }) : undefined);
  const control = (label: string, sign: string, change: (view: View) => View) => (
    <button class="sign" aria-label={label} title={label} onClick={() => steer(change)}>
      {sign}
    </button>
  );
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
          <div class="row">
            {judged && <button onClick={() => steer(focusOn(judged))}>The episode</button>}
            <button onClick={() => steer(ticketView(verdict))}>The ticket's time</button>
            {data && <button onClick={() => steer(show(widen(data.extent, 5000), view.cursor))}>Whole room</button>}
            {control("Earlier", "←", (v) => pan(v, -length(v) / 2))}
            {control("Later", "→", (v) => pan(v, length(v) / 2))}
            {control("Zoom out", "−", (v) => zoom(v, 2))}
            {control("Zoom in", "+", (v) => zoom(v, 0.5))}
          </div>
        </div>
        <Refused {...(timeline.refusal ? timeline : apart)} />
        {data && (
          <div class="split">
            <div>
              <Chart
                verdict={verdict}
                room={data}
                episodes={(data.episodes_omitted ? apart.data : data)?.episodes}
                searching={searching}
                view={view}
                steer={steer}
                clock={clock}
                opened={opened}
                onClose={() => onOpen()}
                onByRelay={() => setBy("relay")}
              />
              <Legend />
            </div>
            <Moment room={room} at={view.cursor} clock={clock} revision={revision} onOpen={onOpen} />
          </div>
        )}
      </section>
      <SharedEpisodes
        verdict={verdict}
        extent={data?.extent}
        clock={clock}
        onShow={(span) => {
          steer(focusOn(span));
          document.querySelector<HTMLElement>(".scrubber")?.focus({ preventScroll: true });
          document.getElementById("timeline")?.scrollIntoView();
        }}
      />
    </>
  );
}

function Legend() {
  return (
    <>
      <ul class="legend" aria-label="Legend">
        <li class="key-fine">Fine, or only the usual few</li>
        <li class="key-trouble">Loss</li>
        <li class="key-missing">Reports missing</li>
        <li class="key-off">Off or not watching</li>
        <li class="key-amount">Speed or number</li>
        <li class="key-unsettled">Can still change</li>
      </ul>
      <p class="quiet small" id="timeline-keys">
        Drag to scrub, and drag the times to pan. <kbd>Ctrl</kbd> and the wheel zoom. Keys: <kbd>←</kbd> <kbd>→</kbd>{" "}
        step, <kbd>+</kbd> <kbd>−</kbd> zoom, <kbd>PgUp</kbd> <kbd>PgDn</kbd> pan, <kbd>n</kbd> <kbd>p</kbd> next and
        previous episode.
      </p>
    </>
  );
}
