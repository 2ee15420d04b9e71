import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import type { Incident, SharedEpisode, Verdict } from "../api/types";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { CopyButton } from "../parts/CopyButton";
import { incidentLink } from "../parts/Incidents";
import { Name } from "../parts/Name";
import { Standing } from "../parts/Standing";
import type { Links } from "../route";
import { judgedSpan, spanOf } from "./gist";
import { blameInWords, count, duration, number, percent, plain, relayName, withholdsAllClear } from "../words";

interface Props {
  verdict: Verdict;
  clock: Clock;
  live: boolean;
}

/** Finding is all that an agent needs to answer the customer. */
export function Finding({
  verdict,
  others,
  clock,
  links,
  live,
  children,
}: Props & { others: SharedEpisode[]; links: Links; children?: ComponentChildren }) {
  const { reading, start, end, status } = verdict;
  const reply = useRef<HTMLQuoteElement>(null);
  return (
    <section class={`card finding ${status}${withholdsAllClear(verdict) ? " observed" : ""}`} aria-label="Verdict">
      <div aria-live="polite">
        <p class="row standing">
          <Standing status={status} />
          <strong>{blameInWords(verdict)}</strong>
          {start !== undefined && end !== undefined && (
            <span class="quiet">
              for {duration(end - start)}, from {clock.time(start)}
            </span>
          )}
        </p>
        <h1>{plain(verdict.sentence)}</h1>
      </div>
      <Waiting verdict={verdict} clock={clock} live={live} />
      <Revision verdict={verdict} clock={clock} live={live} />
      {others.map((e) => (
        <p key={`${e.start} ${e.culprit ?? ""}`} class="notice warn">
          {e.side === "inconclusive" ? "Taken as a whole, the room leaves " : "At the same time the room had "}
          <a href={links.room(reading.room, spanOf(e))}>
            {e.side === "inconclusive" ? "this episode in doubt" : "another fault"}
          </a>
          . {plain(e.sentence)}
        </p>
      ))}
      <Observations verdict={verdict} clock={clock} />
      <SharedBy verdict={verdict} />
      {verdict.incident && <PartOf id={verdict.incident} links={links} />}
      <dl class="reading">
        <Fact name="Person">
          <a href={links.person(reading.participant)} title="Their stays and episodes">
            <Name of={reading} />
          </a>{" "}
          {reading.name && <bdi class="quiet">{plain(reading.participant)}</bdi>}
        </Fact>
        <Fact name="Room">
          <a href={links.room(reading.room, judgedSpan(verdict) ?? reading)}>
            <bdi>{plain(reading.room)}</bdi>
          </a>
        </Fact>
        <Fact name="Time searched">{clock.dayAndSpan(reading)}</Fact>
        <Fact name="Time zone">{clock.zone}</Fact>
        <Fact name="Coverage">
          <Coverage verdict={verdict} />
        </Fact>
      </dl>
      <div class="next">
        <div>
          <h2>What to do</h2>
          <p>{plain(verdict.advice)}</p>
        </div>
        <div>
          <h2>Reply for the customer{status === "provisional" && ", which may still change"}</h2>
          <blockquote ref={reply}>{plain(verdict.reply)}</blockquote>
        </div>
        <div class="actions">
          <CopyButton source={reply} label="Copy reply" />
          {children}
        </div>
      </div>
    </section>
  );
}

function Fact({ name, children }: { name: string; children: ComponentChildren }) {
  return (
    <div>
      <dt>{name}</dt>
      <dd>{children}</dd>
    </div>
  );
}

function Observations({ verdict: { observations }, clock }: Omit<Props, "live">) {
  if (!observations) return null;
  return (
    <ul class="notice observations" aria-label="Observations">
      {observations.map(({ kind, start, sentence }) => (
        <li key={`${kind} ${sentence}`}>
          <span class="quiet">From {clock.second(start)}:</span> {plain(sentence)}
        </li>
      ))}
    </ul>
  );
}

function SharedBy({ verdict: { cohort } }: { verdict: Verdict }) {
  if (!cohort) return null;
  return (
    <p class="notice">
      <strong>
        Shared by <bdi>{plain(cohort.tag)}</bdi> <bdi>{plain(cohort.value)}</bdi>:
      </strong>{" "}
      {number(cohort.affected)} of {number(cohort.compared)} were hit, in {count(cohort.rooms, "room")}.{" "}
      {cohort.status !== "final" && <Standing status={cohort.status} />}
    </p>
  );
}

function PartOf({ id, links }: { id: string; links: Links }) {
  const { data } = useLoad<Incident>(`v1/incidents/${encodeURIComponent(id)}`);
  if (!data) return null;
  return (
    <p class="notice">
      This is part of <a href={incidentLink(data, links)}>a known incident</a>.{" "}
      {data.room === undefined && data.tag === undefined && plain(data.sentence)}
    </p>
  );
}

function Coverage({ verdict: { coverage, status, figures } }: { verdict: Verdict }) {
  const { reports, expected, missing_sessions } = coverage;
  if (expected === 0) return <>No reports for this time</>;
  if (reports >= expected) {
    // The count of those owed stops at the present, and at a session's end. More may come, or be missing, all the same.
    if (status === "provisional") return <>{count(reports, "report")} so far</>;
    const gaps = figures?.some(({ name, value }) => name === "missing_ms" && value > 0);
    return gaps ? <>{count(reports, "report")}</> : <>All {count(reports, "report")} are in</>;
  }
  return (
    <>
      {percent(reports, expected)}{" "}
      <span class="quiet">
        ({number(reports)} of {count(expected, "report")}, with gaps in {count(missing_sessions, "session")})
      </span>
    </>
  );
}

function Waiting({ verdict: { waiting, watermark }, clock, live }: Props) {
  if (!waiting) return null;
  const others = waiting.sessions - waiting.people.length;
  return (
    <p class="notice warn">
      {waiting.people.length > 0 && (
        <strong>
          {live ? "Waiting" : "It was waiting"} for reports from{" "}
          {waiting.people.map((who, i) => (
            <>
              {i > 0 && ", "}
              <Name of={who} />
            </>
          ))}
          {others > 0 && ` and ${count(others, "other session")}`}.{" "}
        </strong>
      )}
      {waiting.relays && watermark >= waiting.until && (
        <strong>
          {live ? "Waiting" : "It was waiting"} for the other rooms on{" "}
          {waiting.relays.map(relayName).join(", ").replaceAll("Relay", "relay")}.{" "}
        </strong>
      )}
      {live
        ? `It becomes final once all reports up to ${clock.time(waiting.until)} are in, or overdue. This page updates itself.`
        : `Reports up to ${clock.time(waiting.until)} could still come.`}
    </p>
  );
}

function Revision({ verdict: { status, late = 0, earlier }, clock }: Props) {
  if (status !== "revised") return null;
  return (
    <div class="notice revision">
      <p>
        {late > 0 ? (
          <>
            <strong>{count(late, "report")} came late,</strong> after this time was closed. The verdict above takes them
            into account.
          </>
        ) : (
          <strong>Another room that this verdict rested on has been erased.</strong>
        )}
      </p>
      {earlier && (
        <p>
          The verdict issued on {clock.day(earlier.issued_at)} at {clock.second(earlier.issued_at)} was:{" "}
          <q>{plain(earlier.sentence)}</q>
        </p>
      )}
    </div>
  );
}
