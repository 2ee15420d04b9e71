import { useMemo, useState } from "preact/hooks";
import { query, serverNow } from "../api/request";
import type { Incidents, RelayNow } from "../api/types";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { IncidentList } from "../parts/Incidents";
import { Refused } from "../parts/Refused";
import { href, Links, routeFor } from "../route";
import { More } from "../timeline/Strips";
import { count, number, plain } from "../words";

const refreshMs = () => 10_000;
const recentMs = 24 * 3_600_000;
const incidentsShown = 10;
const relaysAtFirst = 12;

/** Home is what is wrong now, and how to ask. */
export function Home({ examples, tz }: { examples: string[]; tz: string }) {
  const clock = useMemo(() => new Clock(tz), [tz]);
  const links = new Links(tz);
  return (
    <div class="home">
      <Now clock={clock} links={links} />
      <section class="card" aria-label="How to ask">
        <h2>Whose side was the freeze on?</h2>
        <p>
          Paste the ticket above, as a line or a whole mail. A room or a relay alone opens its page, and a person alone
          lists their stays.
        </p>
        <ul class="forms">
          <li>Anna, room 7731, around 20:14</li>
          <li>u-4411 5 minutes ago</li>
          <li>Anna Kowalska, yesterday evening</li>
          <li>room 7731</li>
          <li>relay fra-3</li>
        </ul>
        {examples.length > 0 && (
          <>
            <h3>Tickets to try</h3>
            <ul class="choices">
              {examples.map((q) => (
                <li key={q}>
                  <a href={href(routeFor(q, tz))}>{q}</a>
                </li>
              ))}
            </ul>
          </>
        )}
      </section>
      <Relays links={links} />
    </div>
  );
}

function Now({ clock, links }: { clock: Clock; links: Links }) {
  const [from] = useState(() => serverNow() - recentMs);
  const open = useLoad<Incidents>(`v1/incidents?${query({ open: "true" })}`, { refreshMs });
  // An incident that leaves the first list belongs in the second.
  const recent = useLoad<Incidents>(`v1/incidents?${query({ from, limit: 100 })}`, {
    refreshMs,
    revision: open.data?.incidents.map(({ id }) => id).join() ?? "",
  });
  const lasting = open.data?.incidents.toSorted((a, b) => b.affected - a.affected);
  const ended = recent.data?.incidents.filter(({ end }) => end !== undefined);
  const headline = () => {
    // An old answer beside a refusal is no all-clear.
    if (!lasting || open.refusal) return "What is wrong now";
    if (lasting.length === 0) return "No shared fault right now";
    return `${open.data?.next ? "Over " : ""}${count(lasting.length, "shared fault")} right now`;
  };
  return (
    <section class={`card now ${lasting?.length ? "troubled" : ""}`} aria-label="Incidents">
      <h1 aria-live="polite">{headline()}</h1>
      <Refused {...(open.refusal ? open : recent)} effect="There may be faults that are not shown." />
      {lasting && <IncidentList incidents={lasting} most={incidentsShown} clock={clock} links={links} />}
      {ended && (
        <>
          <h2>Ended lately</h2>
          {ended.length === 0 && <p class="quiet">None in the last 24 hours.</p>}
          <IncidentList incidents={ended} most={incidentsShown} clock={clock} links={links} />
        </>
      )}
    </section>
  );
}

function Relays({ links }: { links: Links }) {
  const [most, setMost] = useState(relaysAtFirst);
  const load = useLoad<{ relays: RelayNow[] }>("v1/relays", { refreshMs });
  const relays = load.data?.relays ?? [];
  return (
    <section class="card wide" aria-label="Relays">
      <h2>Relays, worst first</h2>
      <Refused {...load} />
      {load.data && relays.length === 0 && <p class="quiet">No relay has sessions right now.</p>}
      <ul class="choices narrow">
        {relays.slice(0, most).map((on) => (
          <li key={on.relay}>
            <a href={links.relay(on.relay)}>
              <bdi class="name">{plain(on.relay)}</bdi>
              <small>
                {on.rooms_hit > 0 && <span class="hit">{number(on.rooms_hit)} hit of </span>}
                {count(on.rooms, "room")}, {count(on.sessions, "session")}
              </small>
            </a>
          </li>
        ))}
      </ul>
      <More hidden={relays.length - most} noun="relay" onShow={() => setMost(Infinity)} />
    </section>
  );
}
