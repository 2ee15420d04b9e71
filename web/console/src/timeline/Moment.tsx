import { useState } from "preact/hooks";
import { roomURL } from "../api/request";
import type { Moment as Second, Someone, Timeline } from "../api/types";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import { count, duration, number, plain, rough } from "../words";
import { hitOf } from "./cells";
import { refreshUntilSettled } from "./refresh";

/** The rows follow the cursor at once. Who was hit takes a request, so during a drag it waits for the cursor to rest. */
const settleMs = 200;

interface Props {
  room: string;
  at: number;
  chart: Timeline;
  clock: Clock;
  revision: string;
  onOpen: (who: Someone) => void;
}

export function Moment({ room, at, chart, clock, revision, onOpen }: Props) {
  const [chosen, choose] = useState<"hit" | "fine">("hit");
  const load = useLoad<Second>(roomURL(room, "moment", { at }), {
    settleMs,
    keep: true,
    // While a second can still change, the list is as new as the chart.
    revision: `${revision} ${at < chart.watermark ? "" : chart.reports.reduce((a, b) => a + b, 0)}`,
    refreshMs: refreshUntilSettled,
  });
  const { data } = load;
  // A chart of seconds has the same count, unless it is older or estimated. The page shows one.
  const source = data && chart.step === 1000 && chart.from <= data.from && data.from < chart.to ? chart : data;
  const step = source && data ? (data.from - source.from) / 1000 : 0;
  const [hit = 0, watching = 0] = [source?.everyone.hit[step], source?.everyone.watching[step]];
  const counts = { hit, fine: watching - hit };
  const shown = counts[chosen] > 0 ? chosen : hit > 0 ? "hit" : "fine";
  const listed = data?.[shown].slice(0, counts[shown]) ?? [];
  const mark = rough(source?.estimated);
  return (
    <div class="moment" role="group" aria-label="The room at the cursor" aria-busy={load.loading}>
      <Refused {...load} />
      {data && source && (
        <>
          <div aria-live="polite">
            <h3>The room at {clock.time(data.from)}</h3>
            <Summary second={data} hit={hit} watching={watching} estimated={source.estimated} />
            {chart.step > 1000 && (
              <p class="quiet small">
                That is this one second. Each step of the rows counts all who were hit in {duration(chart.step)}.
              </p>
            )}
          </div>
          {watching > 0 && (
            <div class="row tabs">
              {(["hit", "fine"] as const).map((list) => (
                <button
                  key={list}
                  aria-pressed={list === shown}
                  disabled={counts[list] === 0}
                  onClick={() => choose(list)}
                >
                  {list === "hit" ? "Hit" : "Fine"} {mark + number(counts[list])}
                </button>
              ))}
            </div>
          )}
          {listed.length > 0 && (
            <ul aria-label={shown === "hit" ? "Who was hit" : "Who was fine"}>
              {listed.map((who) => (
                <li key={who.session}>
                  <button class="link" onClick={() => onOpen(who)}>
                    <Name of={who} />
                  </button>
                  <bdi class="quiet">{plain(who.relay ?? "")}</bdi>
                </li>
              ))}
            </ul>
          )}
          {counts[shown] > listed.length && (
            <p class="quiet">
              {listed.length > 0
                ? `and ${mark}${number(counts[shown] - listed.length)} more, who are not listed. A ticket finds any of them.`
                : "They cannot be listed here."}
            </p>
          )}
        </>
      )}
    </div>
  );
}

function Summary({
  second,
  hit,
  watching,
  estimated,
}: {
  second: Second;
  hit: number;
  watching: number;
  estimated: boolean;
}) {
  const [present = 0, reports = 0, expected = 0] = [second.present[0], second.reports[0], second.expected[0]];
  const lacking = expected > reports && ` Missing: ${count(expected - reports, "report")}.`;
  if (watching === 0) {
    if (present === 0) return <p>Nobody was in the room.</p>;
    return <p>{reports === 0 ? "There are no reports on this second." : <>Nobody was watching.{lacking}</>}</p>;
  }
  return (
    <p>
      {hit > 0 ? (
        <strong class="hit">{hitOf(hit, watching, estimated)} watching lost picture or sound.</strong>
      ) : (
        `${number(watching)} ${watching === 1 ? "was" : "were"} watching, and none lost anything.`
      )}
      {lacking}
      {second.watermark < second.to && " This can still change."}
    </p>
  );
}
