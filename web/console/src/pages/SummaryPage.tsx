import { useMemo, useState } from "preact/hooks";
import { roomURL } from "../api/request";
import type { Incident, Span, Summary } from "../api/types";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { incidentSpan, useCohortFaults } from "../parts/Incidents";
import { Refused } from "../parts/Refused";
import { Standing } from "../parts/Standing";
import { useTitle } from "../parts/useTitle";
import { href, Links, type Go, type Route } from "../route";
import { askAffected, type Affected } from "../summary/affected";
import { ByTag } from "../summary/ByTag";
import { LossChart } from "../summary/LossChart";
import { shareInWords, shareLost, total } from "../summary/words";
import { Pending } from "../verdict/Case";
import { spanOf } from "../verdict/gist";
import { count, duration, faultOf, number, percent, plain, rough } from "../words";

/** A summary goes through the whole audience, so it is asked for less often than a timeline. */
const refreshMs = ({ status }: Summary) => (status === "provisional" ? 30_000 : undefined);

/** SummaryPage is how an event went. */
export function SummaryPage({ route, go }: { route: Route & { page: "summary" }; go: Go }) {
  const { summary: room, tz, from, to } = route;
  const clock = useMemo(() => new Clock(tz), [tz]);
  const links = new Links(route);
  const load = useLoad<Summary>(roomURL(room, "summary", { from, to }), { refreshMs });
  useTitle(`Summary of room ${plain(room)}`);
  const summary = load.data;
  const form = (span: Span) => <SpanForm span={span} clock={clock} onPick={(picked) => go({ ...route, ...picked })} />;
  if (!summary && !load.refusal) return <Pending />;
  if (!summary) {
    return (
      <>
        <Refused {...load} whole />
        {from !== undefined && to !== undefined && <section class="card">{form({ from, to })}</section>}
      </>
    );
  }
  const mark = rough(summary.estimated);
  const figures = {
    People: number(summary.people),
    "People hit": mark + number(summary.affected),
    "Time watched": mark + total(summary.watched_ms),
    "Time lost": mark + total(summary.lost_ms),
    "Share lost": mark + shareInWords(shareLost(summary.lost_ms, summary.watched_ms)),
  };
  return (
    <>
      <section class="card" aria-label="Summary">
        <p class="row">
          <Standing status={summary.status} />
          <span class="quiet">
            {clock.dayAndSpan(summary)}, {clock.zone}
          </span>
        </p>
        <div class="heading">
          <h1>
            How{" "}
            <a href={links.room(room, summary)}>
              room <bdi>{plain(room)}</bdi>
            </a>{" "}
            went
          </h1>
          {form(summary)}
        </div>
        <Refused {...load} effect="The figures are the last ones received." />
        <LeftOut summary={summary} clock={clock} route={route} />
        <Caveats summary={summary} />
        <dl class="headline-figures">
          {Object.entries(figures).map(([name, value]) => (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{value}</dd>
            </div>
          ))}
        </dl>
        <LossChart summary={summary} clock={clock} />
      </section>
      <ByEpisode summary={summary} clock={clock} links={links} />
      <ByTag summary={summary} />
    </>
  );
}

/** SpanForm picks one meeting of a room that has had several. */
function SpanForm({ span, clock, onPick }: { span: Span; clock: Clock; onPick: (span: Span) => void }) {
  // The times are kept as instants, so that the fields follow a change of zone. One that is being typed is undefined.
  const [from, setFrom] = useState<number | undefined>(span.from - (span.from % 60_000));
  const [to, setTo] = useState<number | undefined>(Math.ceil(span.to / 60_000) * 60_000);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    if (from !== undefined && to !== undefined) onPick({ from, to });
  };
  const field = (label: string, at: number | undefined, set: (at?: number) => void, min?: number) => (
    <input
      key={label + clock.zone}
      type="datetime-local"
      aria-label={label}
      required
      min={min && clock.field(min)}
      defaultValue={at === undefined ? "" : clock.field(at)}
      onInput={({ currentTarget: { value } }) => set(value ? clock.fromField(value) : undefined)}
    />
  );
  return (
    <form class="row small" onSubmit={submit}>
      {field("From", from, setFrom)}
      {field("To", to, setTo, from && from + 60_000)}
      <button>Sum up this time</button>
    </form>
  );
}

/** LeftOut leads to the time beside a summary that covers only a part of a long room. */
function LeftOut({ summary, clock, route }: { summary: Summary; clock: Clock; route: Route & { page: "summary" } }) {
  const { cut_from: whole, from, to } = summary;
  if (!whole) return null;
  // With one end left open, the next summary is cut too, and so leads on.
  const link = (words: string, ends: Partial<Span>) => (
    <a href={href({ ...route, from: undefined, to: undefined, ...ends })}>{words}</a>
  );
  return (
    <div class="notice warn">
      <p>
        The room's time runs from {clock.period(whole)}, and these figures cover only its{" "}
        {whole.from < from ? "last" : "first"} {duration(to - from)}.
      </p>
      {whole.from < from ? (
        <p class="row">
          {link("Sum up the time before", { to: from })}
          {link("Sum up its first hours", { from: whole.from })}
        </p>
      ) : (
        <p>{link("Sum up the time after", { from: to })}</p>
      )}
    </div>
  );
}

function Caveats({ summary }: { summary: Summary }) {
  const { status, reports, expected, estimated, other_rooms_missing } = summary;
  const caveats = [
    estimated &&
      "Too many were in trouble to read each one's reports, so figures marked ≈ are estimates. An incident's list of who was hit is exact.",
    status === "provisional" && "Reports on this time can still come. This page updates itself.",
    status === "revised" && "Some evidence changed after this time was closed, and the figures take that into account.",
    reports < 0.99 * expected &&
      `Only ${percent(reports, expected)} of the reports are in. Time with none counts as neither watched nor lost.`,
    other_rooms_missing &&
      "Other rooms on the relays could not be read, so an episode may be missing or have the wrong blame.",
  ].filter(Boolean);
  return caveats.length > 0 ? <p class="notice warn">{caveats.join(" ")}</p> : null;
}

function ByEpisode({ summary, clock, links }: { summary: Summary; clock: Clock; links: Links }) {
  const { room, unshared } = summary;
  const episodes = [...summary.episodes].sort((a, b) => b.lost_ms - a.lost_ms);
  const faults = useCohortFaults(summary.tags.length > 0 && summary.lost_ms > 0 ? summary : undefined);
  // The summary lists only the commonest values of a tag.
  const hasMembers = ({ tag, value }: Incident) => {
    const tagged = summary.tags.find((breakdown) => breakdown.tag === tag);
    return tagged && (tagged.values.some((one) => one.value === value) || tagged.rest.lost_ms > 0);
  };
  const cost = (ms: number) => (
    <span>
      <strong>{rough(summary.estimated) + total(ms)}</strong> <span class="quiet">{percent(ms, summary.lost_ms)}</span>
    </span>
  );
  return (
    <section class="card" aria-label="Where the time went">
      <h2>Where the time went, costliest first</h2>
      <ul class="episodes whole">
        {episodes.map((episode) => (
          <li key={`${episode.start} ${episode.sentence}`}>
            <a href={links.room(room, spanOf(episode))}>{clock.episode(episode)}</a>
            <span>{plain(episode.sentence)}</span>
            {cost(episode.lost_ms)}
          </li>
        ))}
        <li>
          <span class="quiet">At any time</span>
          <span>
            Trouble outside shared episodes, such as viewers' own links, or a provider's fault (see the tags below):{" "}
            {rough(summary.estimated) + count(unshared.affected_sessions, "session")}.
          </span>
          {cost(unshared.lost_ms)}
        </li>
      </ul>
      <Refused {...faults} effect="A fault of a provider or an app release may be behind some of this." />
      {faults.data?.incidents.filter(hasMembers).map((fault) => (
        <CohortsPart key={fault.id} fault={fault} summary={summary} clock={clock} links={links} />
      ))}
    </section>
  );
}

/** CohortsPart says what a cohort's fault cost a room, if anything. Only the fault's own list tells that from the members' other losses. */
function CohortsPart(props: { fault: Incident; summary: Summary; clock: Clock; links: Links }) {
  const { fault, summary, clock, links } = props;
  const inPart = fault.start < summary.from || (fault.end ?? Infinity) > summary.to;
  const load = useLoad<Affected>(`those hit by ${fault.id}`, {
    revision: `${fault.status} ${fault.end ?? ""}`,
    gather: () => askAffected(fault.id),
  });
  const rooms = load.data?.rooms ?? [];
  const here = rooms.find((hit) => hit.room === summary.room);
  if (!here) return <Refused {...load} effect={`A ${faultOf(fault)} may be behind some of this.`} />;
  return (
    <p class="notice">
      A <a href={links.incident(fault.id)}>{faultOf(fault)}</a> from {clock.period(incidentSpan(fault))} cost{" "}
      {count(here.people, "person", "people")} here {total(here.lostMs)}
      {inPart ? " in all, and these figures cover only a part of its time." : "."}
      {rooms.length > 1 && ` It also hit ${count(rooms.length - 1, "other room")}.`}
    </p>
  );
}
