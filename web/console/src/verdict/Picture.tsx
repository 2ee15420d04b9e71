import type { Blame, End, PartState, RelayView } from "../api/types";
import { Name } from "../parts/Name";
import { count, number, relayName } from "../words";

const relaysDrawn = 4;
const stateWords: Record<PartState, string> = {
  faulty: "At fault",
  suspect: "Suspect",
  cleared: "Cleared",
  unknown: "Not known",
};

interface Props {
  sender: End;
  relays: RelayView[];
  viewer?: End | undefined;
  blames: Blame[];
  /** Other faults of the same time. Their culprits are not drawn as cleared. */
  others: Blame[];
  /** The address of a relay's page. */
  linkTo: (relay: string) => string;
}

/** Picture draws the stream's way, from the sender through each relay to its viewers. */
export function Picture({ sender, relays, viewer, blames, others, linkTo }: Props) {
  const alsoFailed = ({ relay, state }: RelayView) =>
    state === "cleared" && others.some(({ side, culprit }) => side === "relay" && culprit === relay);
  const own = (relay: RelayView) => viewer !== undefined && relay.relay === (viewer.relay ?? "");
  const weight = (relay: RelayView) =>
    relay.state === "faulty" ? 3 : own(relay) ? 2 : Number(relay.state === "suspect");
  const drawn = new Set(
    relays.toSorted((a, b) => weight(b) - weight(a) || b.affected - a.affected).slice(0, relaysDrawn),
  );
  const rest = relays.filter((relay) => !drawn.has(relay));
  const sum = (field: "affected" | "compared") => rest.reduce((n, relay) => n + relay[field], 0);
  const person = (end: End, side: "sender" | "viewer") => <Person end={end} side={side} blames={blames} />;
  return (
    <div class="picture">
      {person(sender, "sender")}
      <ul aria-label="Relays and their viewers">
        {relays
          .filter((relay) => drawn.has(relay))
          .map((relay) => (
            <li key={relay.relay}>
              <div class={`part ${alsoFailed(relay) ? "suspect" : relay.state}`}>
                <a class="name" href={relay.relay ? linkTo(relay.relay) : undefined}>
                  <bdi>{relayName(relay.relay)}</bdi>
                </a>
                <small class="state">{alsoFailed(relay) ? "Another fault then" : stateWords[relay.state]}</small>
              </div>
              <Viewers {...relay} />
              {viewer && own(relay) && person(viewer, "viewer")}
            </li>
          ))}
        {rest.length > 0 && (
          <li>
            <div class="part">{count(rest.length, "more relay")}</div>
            <Viewers affected={sum("affected")} compared={sum("compared")} />
          </li>
        )}
        {viewer && !relays.some(own) && <li>{person(viewer, "viewer")}</li>}
      </ul>
    </div>
  );
}

function Person({ end, side, blames }: { end: End; side: "sender" | "viewer"; blames: Blame[] }) {
  const cause = end.state === "cleared" ? undefined : blames.find((blame) => blame.side === side)?.cause;
  const link = cause === "uplink" || cause === "downlink";
  return (
    <div class={`end ${side} ${link ? "bad-link" : ""}`}>
      <div class={`part ${end.state}`}>
        <small>{side === "sender" ? "Sender" : "This viewer"}</small>
        <Name of={end} />
        <small class="state">
          {stateWords[end.state]}
          {cause && (link ? ": connection" : ": device")}
        </small>
      </div>
    </div>
  );
}

function Viewers({ affected, compared }: Pick<RelayView, "affected" | "compared">) {
  return (
    <div class="viewers">
      <span class={compared > 0 ? "share" : "share missing"}>
        {affected > 0 && <span style={{ width: `${(100 * affected) / compared}%` }} />}
      </span>
      <small>{compared > 0 ? `${number(affected)} of ${count(compared, "viewer")} hit` : "No reports"}</small>
    </div>
  );
}
