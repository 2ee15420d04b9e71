import { useState } from "preact/hooks";
import { serverNow } from "../api/request";
import type { Incident } from "../api/types";
import type { Clock } from "../clock";
import type { Links } from "../route";
import { More } from "../timeline/Strips";
import { duration, plain } from "../words";

/** incidentLink leads to the room of a sender's incident, and to the relay of a relay's. */
export function incidentLink({ room, culprit, start, end }: Incident, links: Links): string {
  const span = { from: start, to: end ?? Math.max(start + 1000, serverNow()) };
  return room === undefined ? links.relay(culprit, span) : links.room(room, span);
}

interface Props {
  incidents: Incident[];
  most: number;
  clock: Clock;
  links: Links;
}

export function IncidentList({ incidents, most, clock, links }: Props) {
  const [all, setAll] = useState(false);
  return (
    <>
      <ul class="episodes whole">
        {incidents.slice(0, all ? undefined : most).map((incident) => {
          const { id, room, start, end, sentence, status } = incident;
          return (
            <li key={id}>
              <a href={incidentLink(incident, links)}>
                {end === undefined
                  ? `Since ${clock.second(start)}`
                  : `${clock.second(start)}, for ${duration(end - start)}`}
              </a>
              <span>
                {room !== undefined && !sentence.includes(`room ${room}`) && (
                  <bdi class="quiet">Room {plain(room)}. </bdi>
                )}
                {plain(sentence)}
              </span>
              <span class="row">{status === "provisional" && <span class="mark provisional">Provisional</span>}</span>
            </li>
          );
        })}
      </ul>
      <More hidden={all ? 0 : incidents.length - most} noun="incident" onShow={() => setAll(true)} />
    </>
  );
}
