import { useMemo, useState } from "preact/hooks";
import type { CustomerView } from "../api/types";
import { useLoad } from "../api/useLoad";
import { Clock } from "../clock";
import { Refused } from "../parts/Refused";
import { flat, lossCells, shareCells, unlessMissing, uplinkCells, type Cells } from "../timeline/cells";
import { Head } from "../timeline/Controls";
import type { Group } from "../timeline/rows";
import { Scrubber } from "../timeline/Scrubber";
import { Strips, usePalette } from "../timeline/Strips";
import { show } from "../timeline/view";
import { duration, number, plain } from "../words";

/** CustomerPage is the evidence behind a customer's link. It needs no sign-in, and its times are the reader's own. */
export function CustomerPage({ token }: { token: string }) {
  const load = useLoad<CustomerView>("v1/shared", { bearer: token });
  if (load.data) return <Evidence data={load.data} />;
  if (load.refusal?.retryAfterMs !== undefined) return <Refused {...load} />;
  if (!load.refusal) return null;
  return (
    <section class="card" role="alert">
      <h1>This link no longer works</h1>
      <p>It has expired, or was not copied in full. Please ask support for a new one.</p>
    </section>
  );
}

function rowsOf(view: CustomerView): Group {
  const { reports = [], expected = [], own_reports = [], stays, uploads = [], lost_ms } = view;
  const room = { ...view, reports, expected };
  // A view that has no stays cannot say why a step has no number.
  const received = lossCells(room, { ...view, reports: own_reports, stays: stays ?? [] }, lost_ms);
  const own: Cells = (step) => (stays || lost_ms[step] !== null ? received(step) : flat("absent", "no data"));
  const onlySent = uploads.length > 0 && lost_ms.every((lost) => lost === null);
  const everyone = unlessMissing(room, shareCells(view.hit, view.watching, view.estimated));
  const rows = [
    ...(onlySent ? [] : [{ id: "you", label: "You", cells: own }]),
    ...uploads.map((upload, i) => ({ id: `upload ${i}`, label: "Your upload", cells: uplinkCells(room, upload) })),
    { id: "everyone", label: "Everyone watching", cells: everyone },
  ];
  return { id: "comparison", title: "Picture or sound that was lost", rows };
}

function Evidence({ data }: { data: CustomerView }) {
  const clock = useMemo(() => new Clock(Intl.DateTimeFormat().resolvedOptions().timeZone), []);
  const { start, end, affected, compared } = data;
  const episode = start !== undefined && end !== undefined ? { from: start, to: end } : undefined;
  const { from, to } = episode ?? data.asked;
  const [view, steer] = useState(() => show(data, (from + to) / 2));
  const [width, setWidth] = useState(0);
  const palette = usePalette();
  const group = useMemo(() => rowsOf(data), [data]);
  return (
    <>
      <section class="card" aria-label="What happened">
        <p class="quiet">
          {data.name && <bdi>For {plain(data.name)}. </bdi>}
          {episode
            ? `${clock.day(from)}, ${clock.second(from)}, for ${duration(to - from)}`
            : clock.dayAndSpan(data.asked)}
          , {clock.zone}
        </p>
        <h1>{plain(data.reply)}</h1>
        {episode && compared > 1 && (
          <p>
            We compared {number(compared)} people who were watching the same stream at that time. {number(affected)} of
            them had the interruption.
          </p>
        )}
        {data.status === "provisional" && (
          <p class="notice warn">Some data was still coming in when this page was made.</p>
        )}
      </section>
      <section class="card timeline" aria-label="Timeline">
        <h2>Second by second</h2>
        <div class="chart">
          <Scrubber
            view={view}
            steer={(change) => steer((v) => show(data, change(v).cursor))}
            clock={clock}
            stepMs={data.step}
            loaded={data}
            judged={episode}
            onWidth={setWidth}
          />
          <Head clock={clock} cursor={view.cursor} stepMs={data.step} />
          <Strips group={group} stage={{ grid: data, view, width, palette }} />
        </div>
        <p class="quiet small" id="timeline-keys">
          Red is loss, and a green line is none. Shading marks people whose data was missing. Drag along the rows to
          read any second. This link works until {clock.dayAndMinute(data.expires_at)}.
        </p>
      </section>
    </>
  );
}
