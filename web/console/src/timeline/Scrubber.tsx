import type { TargetedPointerEvent } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Span } from "../api/types";
import type { Clock } from "../clock";
import { clamp, fraction, length, moveCursor, pan, show, ticks, zoom, type View } from "./view";

export type Steer = (change: (view: View) => View) => void;

/** place puts an element over a span of the view. */
export function place(view: Span, span: Span) {
  const [left, right] = [clamp(fraction(view, span.from), 0, 1), clamp(fraction(view, span.to), 0, 1)];
  return { left: `${100 * left}%`, width: `${100 * (right - left)}%`, display: right > left ? "block" : "none" };
}

interface Props {
  view: View;
  steer: Steer;
  clock: Clock;
  /** The length of one step on show. */
  stepMs: number;
  /** The time for which there is data on show. */
  loaded: Span;
  watermark?: number;
  /** The episode that the verdict judged. */
  judged?: Span | undefined;
  /** Moves to the next or the previous episode. */
  onJump?: (direction: 1 | -1) => void;
  onWidth: (pixels: number) => void;
}

/** Scrubber lies over all rows. It holds the axis and the cursor, and takes the mouse and the keys. */
export function Scrubber({ view, steer, clock, stepMs, loaded, watermark = Infinity, judged, onJump, onWidth }: Props) {
  const element = useRef<HTMLDivElement>(null);
  const drag = useRef<{ pans: boolean; x: number } | null>(null);
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => {
      setWidth(entry?.contentRect.width ?? 0);
      onWidth(entry?.contentRect.width ?? 0);
    });
    if (element.current) observer.observe(element.current);
    return () => observer.disconnect();
  }, [onWidth]);

  const across = (pixels: number) => pixels / (element.current?.clientWidth ?? 1);
  const timeAt = (v: View, event: MouseEvent) =>
    v.from + length(v) * across(event.clientX - (element.current?.getBoundingClientRect().left ?? 0));

  const follow = (event: PointerEvent) => {
    if (!drag.current) return;
    const moved = across(drag.current.x - event.clientX);
    drag.current.x = event.clientX;
    steer(drag.current.pans ? (v) => pan(v, moved * length(v)) : (v) => show(v, timeAt(v, event)));
  };
  const press = (event: TargetedPointerEvent<HTMLDivElement>) => {
    if (event.button !== 0) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    drag.current = { pans: event.shiftKey || (event.target as Element).closest(".axis") !== null, x: event.clientX };
    follow(event);
  };
  // A plain turn of the wheel is left to scroll the page. A pinch comes as a turn with Ctrl.
  const wheel = (event: WheelEvent) => {
    const sideways = event.shiftKey
      ? event.deltaX + event.deltaY
      : Math.abs(event.deltaX) > Math.abs(event.deltaY)
        ? event.deltaX
        : 0;
    if (event.ctrlKey || event.metaKey)
      steer((v) => zoom(v, Math.exp(clamp(event.deltaY, -40, 40) / 100), timeAt(v, event)));
    else if (sideways) steer((v) => pan(v, across(sideways) * length(v)));
    else return;
    event.preventDefault();
  };
  const key = (event: KeyboardEvent) => {
    const step = (n: number) => () => steer((v) => moveCursor(v, v.cursor + n * stepMs * (event.shiftKey ? 10 : 1)));
    const scale = (factor: number) => () => steer((v) => zoom(v, factor));
    const keys: Record<string, (() => void) | undefined> = {
      ArrowLeft: step(-1),
      ArrowRight: step(1),
      PageUp: () => steer((v) => pan(v, -length(v) / 2)),
      PageDown: () => steer((v) => pan(v, length(v) / 2)),
      Home: () => steer((v) => show(v, v.from)),
      End: () => steer((v) => show(v, v.to)),
      "+": scale(0.5),
      "=": scale(0.5),
      "-": scale(2),
      n: () => onJump?.(1),
      p: () => onJump?.(-1),
    };
    const act = keys[event.key];
    if (!act || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    act();
  };

  const { times, seconds } = ticks(view, clock.offsetMs(view.from), width);
  const left = (at: number) => ({ left: `${100 * fraction(view, at)}%` });
  return (
    <div
      ref={element}
      class="scrubber"
      role="slider"
      tabIndex={0}
      aria-label="Time on the timeline"
      aria-describedby="timeline-keys"
      aria-valuemin={Math.floor(view.from / 1000)}
      aria-valuemax={Math.ceil(view.to / 1000)}
      aria-valuenow={view.cursor / 1000}
      aria-valuetext={clock.second(view.cursor)}
      onPointerDown={press}
      onPointerMove={follow}
      onLostPointerCapture={() => (drag.current = null)}
      onDblClick={(event) => steer((v) => zoom(v, 0.5, timeAt(v, event)))}
      onWheel={wheel}
      onKeyDown={key}
    >
      {judged && <div class="judged" style={place(view, judged)} />}
      <div class="unsettled" style={place(view, { from: watermark, to: view.to })}>
        <span>Can still change</span>
      </div>
      <div class="unloaded" style={place(view, { from: view.from, to: loaded.from })} />
      <div class="unloaded" style={place(view, { from: loaded.to, to: view.to })} />
      <div class="axis">
        {times.map((at) => (
          <span key={at} style={left(at)}>
            {seconds ? clock.second(at) : clock.minute(at)}
          </span>
        ))}
      </div>
      <div class="cursor" style={left(view.cursor + 500)} />
    </div>
  );
}
