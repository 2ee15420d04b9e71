// The parts of the server's answers that the console reads. /openapi.yaml describes them. Times are Unix ms.

export interface Span {
  from: number;
  to: number;
}

export interface SignInState {
  signed_in: boolean;
  name?: string;
  oidc: boolean;
  examples?: string[];
  /** The sign-out has ended the sign-in in this browser, but the cluster has not recorded it yet. */
  revocation_owed?: boolean;
}

export interface Someone {
  participant: string;
  name?: string | undefined;
  role?: string;
}

/** Candidate is somebody whom a ticket may mean. Their latest stay tells namesakes apart. */
export interface Candidate extends Someone {
  room?: string;
  last_seen?: number;
}

export type Side = "sender" | "relay" | "viewer" | "none" | "inconclusive";
export type Status = "provisional" | "final" | "revised";
export type PartState = "faulty" | "suspect" | "cleared" | "unknown";

export interface Blame {
  side: Side;
  cause?: "uplink" | "downlink" | "device" | "relay";
  culprit?: string;
}

export interface Witness extends Someone {
  session: string;
  affected: boolean;
  /** It is another room on the same relay, and its ids are opaque. */
  other_room?: boolean;
  /** It is a sender, or a session whose link was read. */
  not_compared?: boolean;
}

/** Choice is one thing that a ticket may mean. */
export interface Choice extends Span {
  text: string;
  room: string;
  participant: string;
  complaint?: string;
  /** The person had this episode then. It has no side if it was not judged. */
  episode?: { start: number; end: number; side?: Side };
  /** That time is final, and has no episode. */
  clear?: boolean;
}

export interface End extends Someone {
  relay?: string;
  state: PartState;
}

export interface RelayView {
  relay: string;
  affected: number;
  compared: number;
  state: PartState;
}

export interface Episode {
  start: number;
  end: number;
  lost_ms: number;
  blame?: Blame;
  cohort?: Cohort;
}

export interface Cohort {
  tag: string;
  value: string;
  affected: number;
  compared: number;
  rooms: number;
  status: Status;
}

/** OtherTimes is what a person lost in a room outside the time that a ticket was read as. */
export interface OtherTimes {
  episodes: { start: number; end: number; text: string }[];
  incomplete?: boolean;
}

export interface Verdict extends Blame {
  sentence: string;
  start?: number;
  end?: number;
  status: Status;
  coverage: { reports: number; expected: number; missing_sessions: number };
  late?: number;
  watermark: number;
  waiting?: { until: number; sessions: number; people: Someone[]; relays?: string[] };
  incident?: string;
  cohort?: Cohort;
  observations?: { kind: string; start: number; end: number; sentence: string }[];
  unmeasured?: string;
  too_early?: boolean;
  earlier?: Blame & { sentence: string; issued_at: number };
  reading: Someone &
    Span & {
      room: string;
      tz: string;
      culprit?: string;
      complaint?: string;
      complaints?: string[];
      other_times?: OtherTimes;
    };
  witness_count: number;
  witnesses: Witness[];
  rules_version: number;
  digest: string;
  rule: string;
  suspects?: Blame[];
  missing?: string;
  figures?: { name: string; label: string; value: number; unit?: string }[];
  ruled_out?: { side: Side; reason: string }[];
  other_episodes?: Episode[];
  advice: string;
  reply: string;
  picture?: { sender: End; relays: RelayView[]; viewer?: End };
}

export interface Issued {
  id: string;
  room: string;
  issued_at: number;
  verdict: Verdict;
}

export interface SharedEpisode extends Blame {
  sentence: string;
  start: number;
  end: number;
  affected: number;
}

export type ViewerEpisode = Someone & Episode & { tags?: Record<string, string> };

export interface Episodes extends Span {
  watermark: number;
  episodes: SharedEpisode[];
  viewers?: ViewerEpisode[];
  viewers_omitted?: boolean;
  other_rooms_missing?: boolean;
}

export interface Names {
  people: Someone[];
}

/** A Grid's columns have one value for each step. null is unknown. */
export interface Grid extends Span {
  step: number;
}

export interface Census {
  reports: number[];
  expected: number[];
  present: number[];
  joins: number[];
  leaves: number[];
}

export interface Audience {
  watching: number[];
  hit: number[];
  quiet: number[];
  /** The reports that these viewers owe. Absent if there are none. */
  missing?: number[];
}

export interface Relay extends Audience {
  relay: string;
}

export type Kind = "audio" | "video" | "screen";

export interface Track extends Audience {
  track: string;
  from: string;
  name?: string;
  kind: Kind;
  /** Only with by=relay. */
  relays?: Relay[];
}

export interface Upload {
  reports: number[];
  uplink_kbps: (number | null)[];
  packets: (number | null)[];
  lost: (number | null)[];
}

export interface Uplink extends Someone, Upload {
  session: string;
  relays: string[];
}

export interface Person extends Someone, Grid {
  stays: { joined_at: number; left_at?: number }[];
  reports: number[];
  /** The time in each step on which their reports are missing. It is absent if there is none. */
  missing_ms?: number[];
  lost_ms: (number | null)[];
  streams: { track: string; from: string; kind: Kind; lost_ms: (number | null)[] }[];
  sessions: Uplink[];
  episodes: Episode[];
}

interface RoomSteps extends Grid, Census {
  watermark: number;
  everyone: Audience;
  /** The room is too large to be counted session by session. */
  estimated: boolean;
}

export interface Timeline extends RoomSteps {
  extent: Span;
  tracks: Track[];
  more_tracks?: number;
  more_relays?: number;
  relays: Relay[];
  senders: Uplink[];
  episodes: SharedEpisode[];
  episodes_omitted?: boolean;
  person?: Person;
}

export type Moment = RoomSteps & Record<"hit" | "fine", (Someone & { session: string; relay?: string })[]>;

export interface Incident {
  id: string;
  /** A cohort's has a tag and its value in place of a culprit. */
  culprit?: string;
  tag?: string;
  value?: string;
  /** Only a sender's has a room. */
  room?: string;
  start: number;
  end?: number;
  affected: number;
  status: Status;
  sentence: string;
}

export interface Incidents {
  incidents: Incident[];
  next?: string | undefined;
  /** What a list that may be partial lacks. */
  gap?: { message: string } | undefined;
}

export interface Cost {
  affected_sessions: number;
  lost_ms: number;
}

export interface Totals extends Cost {
  sessions: number;
  watched_ms: number;
}

export interface Breakdown {
  tag: string;
  values: (Totals & { value: string })[];
  more_values?: number;
  too_many_values?: boolean;
  rest: Totals;
}

export interface Summary extends Span, Totals {
  room: string;
  cut_from?: Span;
  status: Status;
  people: number;
  affected: number;
  reports: number;
  expected: number;
  episodes: (SharedEpisode & Cost)[];
  unshared: Cost;
  /** Some sessions are taken to have lost what others like them did. */
  estimated?: boolean;
  other_rooms_missing?: boolean;
  tags: Breakdown[];
  more_tags?: number;
  steps: Grid & { watched_ms: number[]; lost_ms: number[] };
}

export interface RelayNow {
  relay: string;
  rooms: number;
  rooms_hit: number;
  sessions: number;
}

export interface RelayTimeline extends Grid {
  watermark: number;
  rooms: number[];
  rooms_hit: number[];
  sessions: number[];
  sessions_hit: number[];
  room_count: number;
  episodes_omitted?: boolean;
  /** In steps, "." is fine, "x" is hit, "-" is that nothing came, and a space is no viewers. */
  rows: { room: string; steps: string }[];
}

export interface Stay extends Someone {
  room: string;
  joined_at: number;
  last_seen: number;
}

export interface Share {
  token: string;
  expires_at: number;
}

export interface CustomerView extends Grid {
  expires_at: number;
  name?: string;
  asked: Span;
  status: Status;
  reply: string;
  start?: number;
  end?: number;
  affected: number;
  compared: number;
  lost_ms: (number | null)[];
  watching: number[];
  hit: number[];
  estimated: boolean;
  /** A view that was made before release 4.0.0 lacks these. */
  reports?: number[];
  expected?: number[];
  /** One that was made before release 5.0.0 lacks these. */
  own_reports?: number[];
  missing_ms?: Person["missing_ms"];
  stays?: Person["stays"];
  uploads?: Upload[];
}
