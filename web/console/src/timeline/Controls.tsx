import type { ComponentChildren } from "preact";
import type { Clock } from "../clock";
import { duration } from "../words";
import type { Steer } from "./Scrubber";
import { length, pan, zoom, type View } from "./view";

/** Controls is the buttons that pan and zoom a chart, after any of the page's own. */
export function Controls({ steer, children }: { steer: Steer; children: ComponentChildren }) {
  const control = (label: string, sign: string, change: (view: View) => View) => (
    <button class="sign" aria-label={label} title={label} onClick={() => steer(change)}>
      {sign}
    </button>
  );
  return (
    <div class="row">
      {children}
      <span class="row">
        {control("Earlier", "←", (v) => pan(v, -length(v) / 2))}
        {control("Later", "→", (v) => pan(v, length(v) / 2))}
        {control("Zoom out", "−", (v) => zoom(v, 2))}
        {control("Zoom in", "+", (v) => zoom(v, 0.5))}
      </span>
    </div>
  );
}

/** Head is the row of the time axis, with the day and the time at the cursor. */
export function Head({ clock, cursor, stepMs }: { clock: Clock; cursor: number; stepMs: number }) {
  return (
    <div class="strip head">
      <span class="label">{clock.day(cursor)}</span>
      <span class="track" />
      <strong class="value">
        {clock.second(cursor)}
        {stepMs > 1000 && <span class="quiet"> ({duration(stepMs)} steps)</span>}
      </strong>
    </div>
  );
}
