import type { Blame, Someone, Verdict } from "./api/types";

const numbers = new Intl.NumberFormat("en");

export const number = (n: number) => numbers.format(n);

export const count = (n: number, one: string, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;

/** percent never rounds some to none, nor most to all. */
export function percent(part: number, whole: number): string {
  if (part <= 0) return "0%";
  if (part >= whole) return "100%";
  const share = (100 * part) / whole;
  return share < 1 ? "under 1%" : `${Math.min(99, Math.round(share))}%`;
}

export function duration(ms: number): string {
  if (ms < 950) return `${Math.round(ms)} ms`;
  if (ms < 10_000) return `${Number((ms / 1000).toFixed(1))} s`;
  if (ms < 180_000) return `${Math.round(ms / 1000)} s`;
  if (ms < 7_200_000) return `${Math.round(ms / 60_000)} min`;
  return `${Number((ms / 3_600_000).toFixed(1))} h`;
}

/** plain drops the characters with which a name could turn the text after it backwards. */
export const plain = (text: string) => text.replace(/[\u202a-\u202e\u2066-\u2069]/g, "");

export const nameOf = (who: Someone) => plain(who.name ?? "").trim() || plain(who.participant);

export const relayName = (relay: string) => (relay ? `Relay ${plain(relay)}` : "Unknown relay");

/** sentence dresses one of the server's messages, some of which are clauses. */
export function sentence(text: string): string {
  return plain(text.charAt(0).toUpperCase() + text.slice(1)) + (/[.?!]$/.test(text) ? "" : ".");
}

/** These are the letters that Unicode does not split into a base and an accent, as the server spells them. */
const plainLetters: Record<string, string> = {
  ł: "l",
  ø: "o",
  đ: "d",
  ð: "d",
  ħ: "h",
  ı: "i",
  æ: "ae",
  œ: "oe",
  þ: "th",
  ß: "ss",
};

/** fold makes case and accents not count in a search. */
export function fold(text: string): string {
  if (!/[^ -~]/.test(text)) return text.toLowerCase();
  const unaccented = text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();
  return unaccented.replace(/[^ -~]/g, (letter) => plainLetters[letter] ?? letter);
}

/** blamesInBrief fits beside a row of the timeline. Senders are named only if there are several. */
export function blamesInBrief(blames: Blame[], senders: Someone[]): string {
  const several = blames.filter(({ side }) => side === "sender").length > 1;
  const inBrief = (blame: Blame) => {
    const { side, cause, culprit = "" } = blame;
    if (side === "relay") return relayName(culprit);
    if (side !== "sender") return blameInWords(blame);
    const sender = senders.find(({ participant }) => participant === culprit) ?? { participant: culprit };
    return `${several ? nameOf(sender) : "Sender"}'s ${cause === "device" ? "device" : "link"}`;
  };
  return blames.map(inBrief).join(", ");
}

export const faultOf = ({ tag = "", value = "" }: { tag?: string; value?: string }) =>
  `fault of ${plain(tag)} ${plain(value)}`;

type Observed = Pick<Verdict, "observations" | "unmeasured" | "too_early">;

/** A verdict with no episode gives no all-clear if something else happened, or if it is not measured or not known yet. */
export const withholdsAllClear = ({ side, observations, unmeasured, too_early }: Blame & Observed) =>
  side === "none" && [observations?.length, unmeasured, too_early].some(Boolean);

export function blameInWords(verdict: Blame & Pick<Verdict, "cohort"> & Observed): string {
  const { side, cause, culprit, cohort, unmeasured } = verdict;
  if (verdict.too_early) return "Too early to tell";
  if (withholdsAllClear(verdict)) return unmeasured ? "Not measured" : "No freeze, but something else";
  if (cohort) {
    const shared = faultOf(cohort);
    return side === "inconclusive" ? `Cannot tell, during a ${shared}` : `A ${shared}, on the ${side}'s side`;
  }
  switch (side) {
    case "sender":
    case "viewer":
      return `The ${side}'s ${cause === "device" ? "device" : "connection"}`;
    case "relay":
      return `Our relay server ${plain(culprit ?? "")}`;
    case "none":
      return "No fault found";
    case "inconclusive":
      return "Cannot tell";
  }
}

/** rough goes before a figure that may be an estimate. */
export const rough = (estimated?: boolean) => (estimated ? "≈" : "");
