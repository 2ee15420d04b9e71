export type { Kind, SeqRange } from "./report.js";
export type { Labels, ReceivedLabel, SentLabel } from "./labels.js";
export { type Options, type Problem, Session, type Stats } from "./session.js";
