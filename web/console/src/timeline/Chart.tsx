import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { roomURL } from "../api/request";
import type { Person, SharedEpisode, Side, Someone, Span, Timeline } from "../api/types";
import { useLoad } from "../api/useLoad";
import type { Clock } from "../clock";
import { Refused } from "../parts/Refused";
import type { Links } from "../route";
import { spanOf } from "../verdict/gist";
import { blamesInBrief, count } from "../words";
import { Head } from "./Controls";
import type { Listed } from "./EpisodeList";
import * as rows from "./rows";
import { place, Scrubber, type Steer } from "./Scrubber";
import { More, Strips, usePalette, type Stage } from "./Strips";
import type { Subject } from "./subject";
import { moveCursor, overlap, widen, type View } from "./view";

// These keep a keynote's chart within a laptop's screen.
const sendersAtFirst = 2;
const relaysAtFirst = 4;
const aroundCursorMs = 30_000;

interface Props {
  subject: Subject;
  room: Timeline;
  /** Undefined while they are being searched for, or if the view is too long for a search. */
  episodes: SharedEpisode[] | undefined;
  searching: boolean;
  /** The episodes in the lists below, which reach further than the chart. */
  listed: Listed;
  view: View;
  steer: Steer;
  clock: Clock;
  links: Links;
  opened: Someone | undefined;
  onClose: () => void;
  onByRelay: () => void;
}

export function Chart(props: Props) {
  const { subject, room, episodes, searching, view, steer, clock, opened, onByRelay } = props;
  const { verdict, episode: judged } = subject;
  const [width, setWidth] = useState(0);
  const [mostSenders, setMostSenders] = useState(sendersAtFirst);
  const [mostRelays, setMostRelays] = useState(relaysAtFirst);
  const stage: Stage = { grid: room, view, width, palette: usePalette(), onByRelay };
  const about = verdict?.picture?.sender.participant;
  const groups = useMemo(() => {
    // Whoever is blamed for anything on the chart is never among the rows that are folded away.
    const blamed = (side: Side) =>
      [...(verdict ? [verdict] : []), ...(episodes ?? [])].flatMap((blame) =>
        blame.side === side && blame.culprit ? [blame.culprit] : [],
      );
    const first = [...new Set([...(about ? [about] : []), ...blamed("sender")])];
    return {
      comparison: rows.comparison(room),
      senders: rows.senders(room, first),
      leastSenders: first.length,
      relays: rows.relays(room, blamed("relay"), mostRelays),
      census: rows.census(room),
    };
  }, [room, about, verdict, episodes, mostRelays]);
  const senders = groups.senders.slice(0, Math.max(mostSenders, groups.leastSenders));
  const jump = (direction: 1 | -1) => {
    const beyond = props.listed.episodes.filter((episode) => !overlap(spanOf(episode), room));
    const own = [...props.listed.viewers, ...(verdict?.other_episodes ?? [])];
    const spans = [...(episodes ?? []), ...beyond, ...own].map(spanOf).concat(judged ?? []);
    const starts = spans.map((span) => Math.ceil(span.from / 1000) * 1000).sort((a, b) => direction * (a - b));
    steer((v) => moveCursor(v, starts.find((at) => direction * (at - v.cursor) > 0) ?? v.cursor));
  };
  // Of several at once, the one that is most like the time that was opened comes first.
  const distance = ({ start, end }: SharedEpisode) =>
    judged ? Math.abs(start - judged.from) + Math.abs(end - judged.to) : 0;
  const atCursor = (episodes ?? [])
    .filter((episode) => overlap(spanOf(episode), { from: view.cursor, to: view.cursor + 1000 }))
    .sort((a, b) => distance(a) - distance(b));
  const current = atCursor[0];
  const sharedAtCursor = () => {
    if (view.cursor < room.from || view.cursor >= room.to) return "not loaded";
    if (current) return blamesInBrief(atCursor, room.senders);
    if (episodes) return "none";
    return searching ? "searching…" : "zoom in to see";
  };

  return (
    <div class="chart">
      <Scrubber
        view={view}
        steer={steer}
        clock={clock}
        stepMs={room.step}
        loaded={room}
        watermark={room.watermark}
        judged={judged}
        onJump={jump}
        onWidth={setWidth}
      />
      <Head clock={clock} cursor={view.cursor} stepMs={room.step} />
      <div class="strip">
        <span class="label">Shared episodes</span>
        <div class="bands track">
          {episodes?.map((episode) => (
            <span key={`${episode.start} ${episode.culprit ?? ""}`} style={place(view, spanOf(episode))} />
          ))}
        </div>
        <span class={`value ${current ? "is-trouble" : "is-absent"}`}>{sharedAtCursor()}</span>
      </div>
      <Strips group={groups.comparison} stage={stage} />
      {opened && (
        <Opened
          key={opened.participant}
          {...props}
          who={opened}
          shared={current && { ...spanOf(current), ...(atCursor.length > 1 && { culprit: current.culprit }) }}
          stage={stage}
        />
      )}
      {senders.map((group) => (
        <Strips key={group.id} group={group} stage={stage} />
      ))}
      <More hidden={groups.senders.length - senders.length} noun="sender" onShow={() => setMostSenders(Infinity)} />
      {room.more_tracks && <p class="quiet small">Left out: the {count(room.more_tracks, "least watched track")}.</p>}
      {groups.relays.rows.length > 0 && <Strips group={groups.relays} stage={stage} />}
      <More
        hidden={room.relays.length - groups.relays.rows.length}
        noun="relay"
        onShow={() => setMostRelays(Infinity)}
      />
      {room.more_relays && <p class="quiet small">Left out: the {count(room.more_relays, "least watched relay")}.</p>}
      <Strips group={groups.census} stage={stage} />
    </div>
  );
}

/** between is the part of a span around a moment that none of the others reaches into. */
function between(span: Span, moment: Span, others: Span[]): Span {
  return {
    from: Math.max(span.from, ...others.map(({ to }) => to).filter((to) => to <= moment.from)),
    to: Math.min(span.to, ...others.map(({ from }) => from).filter((from) => from > moment.from)),
  };
}

/** Opened is a witness's own account, on the same steps as the room's. */
function Opened(props: Props & { who: Someone; shared: Span | undefined; stage: Stage }) {
  const { who, shared, subject, room, view, stage, links, onClose } = props;
  const { participant } = who;
  const { from, to, step } = room;
  const load = useLoad<Person>(roomURL(subject.room, "person", { participant, from, to, step }), {
    revision: String(room.watermark),
  });
  const group = useMemo(
    () => ({ id: "opened", title: "Opened", rows: load.data ? [rows.personRow(room, load.data)] : [] }),
    [room, load.data],
  );
  // Their verdict is on what the cursor is at: the room's episode, or else their own, or else the time around it.
  // Their own may run on into another fault, so it is cut at the room's episodes.
  const second = { from: view.cursor, to: view.cursor + Math.max(1000, step) };
  const own = load.data?.episodes.map(spanOf).find((span) => overlap(span, second));
  const asked = shared ?? between(own ?? widen(second, aroundCursorMs), second, (props.episodes ?? []).map(spanOf));
  const link = useRef<HTMLAnchorElement>(null);
  useEffect(() => {
    link.current?.focus({ preventScroll: true });
    link.current?.scrollIntoView({ block: "center" });
  }, [who]);
  return (
    <div class="opened">
      <Strips group={group} stage={stage}>
        <span class="row">
          <a ref={link} href={links.verdict(subject.room, participant, asked)} title="On the time at the cursor">
            Their verdict
          </a>
          <button class="link" onClick={onClose}>
            Close
          </button>
        </span>
      </Strips>
      {load.loading && <p class="strip quiet">Loading…</p>}
      <Refused {...load} />
    </div>
  );
}
