import type { Summary } from "../api/types";
import type { Clock } from "../clock";
import { number, rough } from "../words";

/** LossChart shows the audience over time, and in front of it those who were losing picture or speech. */
export function LossChart({ summary, clock }: { summary: Summary; clock: Clock }) {
  const { from, to, step, watched_ms, lost_ms } = summary.steps;
  // The first and the last step may lie in the span only in part.
  const lengthOf = (i: number) => Math.min(from + (i + 1) * step, summary.to) - Math.max(from + i * step, summary.from);
  const people = (column: number[]) => column.map((ms, i) => ms / lengthOf(i));
  const [watching, losing] = [people(watched_ms), people(lost_ms)];
  const most = Math.max(1, ...watching, ...losing);
  const outline = (column: number[]) => `M0 100${column.map((n) => `V${100 - (100 * n) / most}h1`).join("")}V100z`;
  return (
    <figure class="loss-chart">
      <figcaption class="heading">
        <p>{gistOf(summary, losing, clock)}</p>
        <p class="row quiet">
          <span>
            <i class="watching" /> Watching, up to {number(Math.round(Math.max(0, ...watching)))}
          </span>
          <span>
            <i class="losing" /> Losing picture or speech
          </span>
        </p>
      </figcaption>
      <svg
        viewBox={`0 0 ${watching.length} 100`}
        preserveAspectRatio="none"
        role="img"
        aria-label="The audience over time"
      >
        <path class="watching" d={outline(watching)} />
        <path class="losing" d={outline(losing)} />
      </svg>
      <p class="heading quiet small">
        {[from, (from + to) / 2, to].map((at) => (
          <span key={at}>{clock.second(at)}</span>
        ))}
      </p>
    </figure>
  );
}

function gistOf({ people, episodes, steps, estimated }: Summary, losing: number[], clock: Clock): string {
  if (people === 0) return "Nobody reported from the room in this time.";
  // A step's figure is an average, which is too low for an episode that is shorter than the step.
  const [worst] = [
    ...episodes
      .filter((e) => e.lost_ms > 0)
      .map((e) => ({ at: e.start, hit: Math.min(e.affected, e.affected_sessions) })),
    ...losing.map((hit, i) => ({ at: steps.from + i * steps.step, hit })),
  ].sort((a, b) => b.hit - a.hit);
  return worst?.hit
    ? `At the worst, around ${clock.second(worst.at)}, ${rough(estimated)}${number(Math.max(1, Math.round(worst.hit)))} lost picture or speech at once.`
    : "Nobody lost picture or speech.";
}
