import { roomURL } from "../api/request";
import type { Moment as Second, Someone } from "../api/types";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import { count, number, plain } from "../words";
import { refreshUntilSettled } from "./refresh";

/** The rows follow the cursor at once. Who was hit takes a request, so during a drag it waits for the cursor to rest. */
const settleMs = 200;

interface Props {
  room: string;
  at: number;
  clock: Clock;
  revision: string;
  onOpen: (who: Someone) => void;
}

export function Moment({ room, at, clock, revision, onOpen }: Props) {
  const load = useLoad<Second>(roomURL(room, "moment", { at }), {
    settleMs,
    keep: true,
    revision,
    refreshMs: refreshUntilSettled,
  });
  const { data } = load;
  return (
    <div class="moment" role="group" aria-label="The room at the cursor" aria-busy={load.loading}>
      <Refused {...load} />
      {data && (
        <>
          <div aria-live="polite">
            <h3>The room at {clock.second(data.from)}</h3>
            <Summary second={data} />
          </div>
          {data.hit.length > 0 && (
            <ul aria-label="Who was hit">
              {data.hit.map((who) => (
                <li key={who.session}>
                  <button class="link" onClick={() => onOpen(who)}>
                    <Name of={who} />
                  </button>
                  <bdi class="quiet">{plain(who.relay ?? "")}</bdi>
                </li>
              ))}
            </ul>
          )}
          {data.hit_count > data.hit.length && <p class="quiet">and {number(data.hit_count - data.hit.length)} more</p>}
        </>
      )}
    </div>
  );
}

function Summary({ second }: { second: Second }) {
  const [present = 0, reports = 0, expected = 0] = [second.present[0], second.reports[0], second.expected[0]];
  if (second.hit_count === 0 && reports === 0)
    return <p>{present === 0 ? "Nobody was in the room." : "There are no reports on this second."}</p>;
  return (
    <p>
      {second.hit_count > 0 ? (
        <strong class="hit">
          {number(second.hit_count)} of {count(Math.max(present, second.hit_count), "session")} lost picture or sound.
        </strong>
      ) : (
        `${count(present, "session")}, and none reported a loss.`
      )}
      {expected > reports && ` Missing: ${count(expected - reports, "report")}.`}
      {second.watermark < second.to && " This can still change."}
    </p>
  );
}
