import { useState } from "preact/hooks";
import type { Breakdown, Summary, Totals } from "../api/types";
import { More } from "../timeline/Strips";
import { count, number, plain, rough } from "../words";
import { shareInWords, shareLost, total } from "./words";

const valuesAtFirst = 6;
const shareOf = (totals: Totals) => shareLost(totals.lost_ms, totals.watched_ms);

/** ByTag shows whether the loss was one provider's, one release's or one country's. */
export function ByTag({ summary: { tags, more_tags, estimated } }: { summary: Summary }) {
  // All bars have one scale, so that the tag which explains the loss stands out from those that only go along with it.
  const longest = Math.max(0.01, ...tags.flatMap(({ values }) => values.map(shareOf)));
  return (
    <section class="card" aria-label="By tag">
      <h2>By tag, worst against the room first</h2>
      {tags.length === 0 && (
        <p class="quiet">
          These sessions have no tags. A backend can register them with some, such as network and app.
        </p>
      )}
      <div class="breakdowns">
        {tags.map((breakdown) => (
          <Values key={breakdown.tag} breakdown={breakdown} longest={longest} mark={rough(estimated)} />
        ))}
      </div>
      {more_tags && <p class="quiet small">This leaves out {count(more_tags, "less used tag")}.</p>}
    </section>
  );
}

function Values({ breakdown, longest, mark }: { breakdown: Breakdown; longest: number; mark: string }) {
  const { tag, values, rest, more_values, too_many_values } = breakdown;
  const [most, setMost] = useState(valuesAtFirst);
  const row = (label: string, totals: Totals) => (
    <tr key={label}>
      <th scope="row">
        <bdi class="name">{label}</bdi>
      </th>
      <td>
        {mark + number(totals.affected_sessions)} of {number(totals.sessions)}
      </td>
      <td>{mark + total(totals.lost_ms)}</td>
      <td>
        {mark + shareInWords(shareOf(totals))}
        <span class="share" style={{ width: `${Math.min(100, (100 * shareOf(totals)) / longest)}%` }} />
      </td>
    </tr>
  );
  return (
    <div>
      <table class="tally">
        <thead>
          <tr>
            <th scope="col">
              <bdi class="name">{plain(tag)}</bdi>
            </th>
            <th scope="col">Sessions hit</th>
            <th scope="col">Lost</th>
            <th scope="col">Of their time</th>
          </tr>
        </thead>
        <tbody>
          {values.slice(0, most).map((cohort) => row(plain(cohort.value), cohort))}
          {values.length <= most &&
            rest.sessions > 0 &&
            row(more_values || too_many_values ? "All others" : "Not tagged", rest)}
        </tbody>
      </table>
      {too_many_values && <p class="quiet small">This tag has too many values to list.</p>}
      <More hidden={values.length - most} noun="value" onShow={() => setMost(Infinity)} />
    </div>
  );
}
