import { useMemo, useState } from "preact/hooks";
import { query, serverNow } from "../api/request";
import type { Incidents, RelayTimeline, Span } from "../api/types";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { IncidentList } from "../parts/Incidents";
import { Refused } from "../parts/Refused";
import { useTitle } from "../parts/useTitle";
import { Links, type Route } from "../route";
import { flat, shareCells, type Cells } from "../timeline/cells";
import { Controls, Head } from "../timeline/Controls";
import { refreshUntilSettled } from "../timeline/refresh";
import type { Group } from "../timeline/rows";
import { Scrubber, type Steer } from "../timeline/Scrubber";
import { More, Strips, usePalette } from "../timeline/Strips";
import { focusOn, length, show, widen, zoom } from "../timeline/view";
import { count, duration, number, plain, relayName } from "../words";

/** The server's limit on a relay's timeline, less room for it to round the ends. */
const longestSpan = 58 * 60_000;
const roomsAtFirst = 15;

const nothingCame = flat("off", "nothing came");

const lately = () => show({ from: serverNow() - 9 * 60_000, to: serverNow() + 60_000 }, serverNow() - 10_000);

/** RelayPage shows a relay's rooms over time, and its incidents. */
export function RelayPage({ route: { relay, tz, from, to } }: { route: Route & { page: "relay" } }) {
  const clock = useMemo(() => new Clock(tz), [tz]);
  const links = useMemo(() => new Links(tz), [tz]);
  const [view, setView] = useState(() =>
    limit(from !== undefined && to !== undefined ? focusOn({ from, to }) : lately()),
  );
  const steer: Steer = (change) => setView((v) => limit(change(v)));
  const [width, setWidth] = useState(0);
  const [mostRooms, setMostRooms] = useState(roomsAtFirst);
  const palette = usePalette();
  const span = { from: Math.floor(view.from), to: Math.ceil(view.to) };
  const load = useLoad<RelayTimeline>(`v1/relays/${encodeURIComponent(relay)}/timeline?${query(span)}`, {
    keep: true,
    settleMs: 150,
    refreshMs: refreshUntilSettled,
  });
  const incidents = useLoad<Incidents>(`v1/incidents?${query({ relay, side: "relay" })}`, { refreshMs: () => 10_000 });
  useTitle(relayName(relay));
  const { data } = load;
  const groups = useMemo(() => data && groupsOf(data, links, mostRooms), [data, links, mostRooms]);
  return (
    <>
      <section class="card timeline" aria-label="Timeline">
        <h1>
          <bdi>{relayName(relay)}</bdi>
        </h1>
        <div class="heading">
          <div class="row">
            <h2>Timeline</h2>
            <span class="quiet showing">
              {duration(length(view))}, {clock.zone}
            </span>
          </div>
          <Controls steer={steer}>
            <button onClick={() => steer(lately)}>Now</button>
          </Controls>
        </div>
        <Refused {...load} />
        {data && groups && (
          <div class="chart">
            <Scrubber
              view={view}
              steer={steer}
              clock={clock}
              stepMs={data.step}
              loaded={data}
              watermark={data.watermark}
              onWidth={setWidth}
            />
            <Head clock={clock} cursor={view.cursor} stepMs={data.step} />
            {groups.map((group) => (
              <Strips key={group.id} group={group} stage={{ grid: data, view, width, palette }} />
            ))}
            <More hidden={data.rows.length - mostRooms} noun="room" onShow={() => setMostRooms(Infinity)} />
          </div>
        )}
        <p class="quiet small" id="timeline-keys">
          Here a room is hit if half of its viewers on this relay lost half of their streams.{" "}
          {data?.episodes_omitted
            ? "Zoom in to see more of the rooms that had the relay to themselves."
            : "A room that has the relay to itself is also hit during its episodes that blame the relay."}{" "}
          Drag to scrub, and open a room to see who.
        </p>
      </section>
      <section class="card" aria-label="Incidents">
        <h2>This relay's incidents</h2>
        <Refused {...incidents} />
        {incidents.data?.incidents.length === 0 && <p class="quiet">None.</p>}
        <IncidentList incidents={incidents.data?.incidents ?? []} most={10} clock={clock} links={links} />
      </section>
    </>
  );
}

const limit = (view: ReturnType<typeof show>) => zoom(view, Math.min(1, longestSpan / length(view)));

function groupsOf(relay: RelayTimeline, links: Links, mostRooms: number): Group[] {
  const roomCells =
    (steps: string): Cells =>
    (step) => {
      if (steps[step] === "x") return { state: "trouble", level: 1, words: () => "hit" };
      if (steps[step] === "-") return nothingCame;
      return steps[step] === "." ? flat("fine", "fine") : flat("absent", "no viewers here");
    };
  // A room whose viewers got nothing has no vote, unless others' trouble or its own reports say why.
  const unlessDark =
    (cells: Cells): Cells =>
    (step) =>
      relay.rooms[step] === 0 && relay.rows.some(({ steps }) => steps[step] === "-") ? nothingCame : cells(step);
  /** A room's link opens on its first trouble. */
  const spanOf = (steps: string): Span => {
    const first = /x+/.exec(steps);
    if (!first) return widen(relay, -length(relay) / 3);
    return {
      from: relay.from + first.index * relay.step,
      to: relay.from + (first.index + first[0].length) * relay.step,
    };
  };
  const listed =
    relay.rows.length < relay.room_count ? `, of which the ${number(relay.rows.length)} most hit are listed` : "";
  return [
    {
      id: "all",
      title: "All its rooms",
      rows: [
        { id: "rooms", label: "Rooms", cells: unlessDark(shareCells(relay.rooms_hit, relay.rooms)) },
        { id: "sessions", label: "Sessions", cells: unlessDark(shareCells(relay.sessions_hit, relay.sessions)) },
      ],
    },
    {
      id: "each",
      title: count(relay.room_count, "room") + listed,
      rows: relay.rows.slice(0, mostRooms).map(({ room, steps }) => ({
        id: room,
        label: `Room ${plain(room)}`,
        href: links.room(room, spanOf(steps)),
        cells: roomCells(steps),
      })),
    },
  ];
}
