import type { OtherTimes as Times } from "../api/types";
import type { Clock } from "../clock";
import type { Links } from "../route";
import { count } from "../words";
import { spanOf } from "./gist";

/** More would push the verdict off the screen. The person's page has them all. */
const shownAtMost = 5;

interface Props {
  times: Times | undefined;
  room: string;
  participant: string;
  clock: Clock;
  links: Links;
}

/** OtherTimes lists a person's episodes outside the time that their ticket was read as, so that a misread time shows at once. */
export function OtherTimes({ times, room, participant, clock, links }: Props) {
  if (!times?.episodes.length) return null;
  const { episodes, incomplete } = times;
  const shown = episodes.slice(-shownAtMost);
  return (
    <section class="notice" aria-label="Other times">
      <p>
        They had {incomplete && "at least "}
        {count(episodes.length, "episode")} in this room at other times, in case the ticket means one of those:{" "}
        {shown.map((episode) => (
          <span key={episode.start}>
            <a href={links.verdict(room, participant, spanOf(episode))}>{clock.episode(episode)}</a>.{" "}
          </span>
        ))}
        {(incomplete ?? shown.length < episodes.length) && <a href={links.person(participant)}>See all of them</a>}
      </p>
    </section>
  );
}
