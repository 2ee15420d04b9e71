import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { requestJSON, roomURL, type Params } from "../api/request";
import type { Issued, Share, SharedEpisode, Verdict } from "../api/types";
import { useAction } from "../api/useAction";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { CopyButton } from "../parts/CopyButton";
import { InSight } from "../parts/InSight";
import { Refused } from "../parts/Refused";
import { useTitle } from "../parts/useTitle";
import { href, Links, questionOf, type Go, type Route } from "../route";
import { Room } from "../timeline/Room";
import { subjectOf } from "../timeline/subject";
import { useOpened } from "../timeline/useOpened";
import { nameOf, plain } from "../words";
import { Evidence } from "./Evidence";
import { Finding } from "./Finding";
import { otherFaults } from "./gist";
import { OtherTimes } from "./OtherTimes";
import { OutdatedLink, ShareLink } from "./ShareLink";
import { Witnesses } from "./Witnesses";

/** The least time between two requests, as a server of release 4.0.0 holds none. */
const provisionalRefreshMs = 2000;
/** After this long the coverage and the list of those awaited are refreshed, although the verdict is the same. */
const holdMs = 10_000;
/** Among so many witnesses some straggler changes the digest all the time, and hardly ever a blame. */
const crowd = 1000;

function untilNews({ side, digest, witness_count }: Verdict): Params {
  const onlyStatus = side !== "inconclusive" && witness_count >= crowd;
  return { wait: holdMs, since: onlyStatus ? undefined : digest };
}

const wordsOf = (v?: Verdict) => [v?.status, v?.side, v?.reply].join();

export function Pending() {
  return (
    <p class="card pending" role="status">
      Comparing everyone's reports…
    </p>
  );
}

export function LiveCase({ route, seed, go }: { route: Route & { page: "verdict" }; seed?: Verdict; go: Go }) {
  const { room, participant, from, to, culprit, complaint, tz, q, at, box, moved, early } = route;
  const question = { participant, from, to, culprit, complaint };
  const load = useLoad<Verdict>(roomURL(room, "verdict", question), {
    seed,
    refreshMs: (verdict) => (verdict.status === "provisional" ? provisionalRefreshMs : undefined),
    hold: untilNews,
  });
  // A ticket's other readings are tried only once its likeliest is sure to have no episode, so its text is then asked again.
  const endedEmpty = early && load.data?.status !== "provisional" && load.data?.side === "none";
  const body = JSON.stringify({ q, tz: box ?? tz, at, participant });
  const again = useLoad<Verdict>(endedEmpty && q ? "v1/verdict" : undefined, { body });
  // Only the answer to a text has a person's other times, and this page asks for a span. So after a reload the text is asked too.
  const text = useLoad<Verdict>(q && !seed && !moved ? "v1/verdict" : undefined, { body });
  const read = (seed ?? text.data)?.reading;
  const otherTimes = read?.room === room && read.from === from && read.to === to ? read.other_times : undefined;
  const readOtherwise = again.data ? again.data.side !== "none" : Boolean(again.refusal?.detail.choices?.length);
  useEffect(() => {
    if (readOtherwise && q) go({ page: "ask", q, at, tz: box ?? tz, participant }, { replace: true });
  }, [readOtherwise, go, q, at, box, tz, participant]);
  const issue = useAction(async () => {
    const { id } = await requestJSON<Issued>(roomURL(room, "issued", question), { method: "POST" });
    go({ page: "issued", room, id, box, tz });
  });
  const [shared, setShared] = useState<{ link: Share; said: string }>();
  // A customer's page is kept as it was made, while this verdict may move on.
  const said = wordsOf(load.data);
  const share = useAction(async () => {
    // The link is judged afresh, and a final verdict on this page may have been revised since it was loaded.
    const current = await requestJSON<Verdict>(roomURL(room, "verdict", question));
    const link = await requestJSON<Share>(roomURL(room, "shared", question), { method: "POST" });
    if (wordsOf(current) !== said) load.retry();
    setShared({ link, said: wordsOf(current) });
  });
  const clock = useMemo(() => new Clock(tz), [tz]);
  const failed = issue.refusal ? issue : share;
  if (!load.data) return load.refusal ? <Refused {...load} whole /> : <Pending />;
  const outcome = (failed.refusal ?? shared) && (
    <InSight on={failed.refusal ?? shared}>
      <Refused refusal={failed.refusal} retry={failed.run} effect="No link was made." />
      {shared && (shared.said === said ? <ShareLink share={shared.link} clock={clock} /> : <OutdatedLink />)}
    </InSight>
  );
  return (
    <>
      <Refused {...load} effect="The verdict below is the last one received." />
      {moved && q && (
        <p class="notice">
          This verdict and its reply are about {nameOf(load.data.reading)} at {clock.time(from)}, as you chose.{" "}
          <a href={href({ page: "ask", q, at, tz: box ?? tz })}>Back to the ticket</a>
        </p>
      )}
      <OtherTimes times={otherTimes} room={room} participant={participant} clock={clock} links={new Links(route)} />
      <Case verdict={load.data} clock={clock} links={new Links(route)} live outcome={outcome}>
        <button onClick={share.run}>Link for the customer</button>
        <button onClick={issue.run}>Make a permanent link</button>
      </Case>
    </>
  );
}

export function IssuedCase({ route }: { route: Route & { page: "issued" } }) {
  const load = useLoad<Issued>(roomURL(route.room, `issued/${encodeURIComponent(route.id)}`));
  const clock = useMemo(() => new Clock(route.tz), [route.tz]);
  const link = useRef<HTMLElement>(null);
  if (!load.data) return load.refusal ? <Refused {...load} whole /> : <Pending />;
  const { verdict, issued_at } = load.data;
  return (
    <>
      <section class="notice issued" aria-label="Permanent link">
        <div>
          <p>
            <strong>
              This is the verdict as issued on {clock.day(issued_at)} at {clock.second(issued_at)}.
            </strong>{" "}
            It will not change.{" "}
            <a href={href({ page: "verdict", box: route.box, tz: route.tz, ...questionOf(verdict) })}>
              See the current verdict
            </a>
          </p>
          <code ref={link}>{new URL(href({ ...route, box: undefined }), location.href).href}</code>
        </div>
        <CopyButton source={link} label="Copy link" />
      </section>
      <Case verdict={verdict} clock={clock} links={new Links(route)} live={false} />
    </>
  );
}

interface CaseProps {
  verdict: Verdict;
  clock: Clock;
  links: Links;
  /** False for a verdict that was kept as it was issued. */
  live: boolean;
  /** More buttons, and what came of pressing one. */
  children?: ComponentChildren;
  outcome?: ComponentChildren;
}

function Case({ verdict, clock, links, live, children, outcome }: CaseProps) {
  const [opened, open] = useOpened();
  const [episodes, setEpisodes] = useState<SharedEpisode[]>([]);
  const others = otherFaults(verdict, episodes);
  useTitle(`${nameOf(verdict.reading)}, room ${plain(verdict.reading.room)} (${verdict.status})`);
  return (
    <>
      <Finding verdict={verdict} others={others} clock={clock} links={links} live={live}>
        {children}
      </Finding>
      {outcome}
      <Evidence verdict={verdict} others={others} clock={clock} links={links} />
      <Room
        subject={subjectOf(verdict)}
        clock={clock}
        links={links}
        live={live}
        opened={opened}
        onOpen={open}
        onEpisodes={setEpisodes}
      />
      <Witnesses verdict={verdict} links={links} onOpen={open} />
    </>
  );
}
