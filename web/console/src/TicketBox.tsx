import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { serverNow } from "./api/request";
import { Clock } from "./clock";
import type { Ticket } from "./route";

const zoneKey = "freezeframe.zone";

/** useZone is the zone of tickets that name none. It lasts as long as the tab: the next customer may be elsewhere. */
export function useZone(): [string, (zone: string) => void] {
  const [zone, setZone] = useState(
    () => sessionStorage.getItem(zoneKey) ?? Intl.DateTimeFormat().resolvedOptions().timeZone,
  );
  useEffect(() => sessionStorage.setItem(zoneKey, zone), [zone]);
  return [zone, setZone];
}

interface Props {
  ticket: Ticket;
  /** A new visit puts its text in the box. */
  visit: number;
  zone: string;
  onZone: (zone: string) => void;
  onAsk: (text: string, zone: string, at?: number) => void;
}

/** A ticket longer than this was pasted, and may have been written some time ago. */
const typedLength = 80;
const isPasted = (text: string) => text.length > typedLength || text.includes("\n");

/** mends reports whether an edit has left most of a text as it was. */
function mends(before: string, after: string): boolean {
  const shorter = Math.min(before.length, after.length);
  let [start, end] = [0, 0];
  while (start < shorter && before[start] === after[start]) start++;
  while (start + end < shorter && before.at(-1 - end) === after.at(-1 - end)) end++;
  return 2 * (start + end) > before.length;
}

export function TicketBox({ ticket: { q: text = "", at }, visit, zone, onZone, onAsk }: Props) {
  const box = useRef<HTMLTextAreaElement>(null);
  const [pasted, setPasted] = useState(false);
  // The time at which the text in the box was written, if that need not be now.
  const [written, setWritten] = useState<number>();
  // The text that it is the time of. Mending that text keeps the time, and replacing it does not.
  const dated = useRef(text);
  const clock = useMemo(() => new Clock(zone), [zone]);
  const measure = () => setPasted(isPasted(box.current?.value ?? ""));
  const zones = useMemo(() => [...new Set(["UTC", ...Intl.supportedValuesOf("timeZone"), zone])], [zone]);
  const shown = useRef<string | undefined>(undefined);
  useLayoutEffect(() => {
    // An answer that arrives must not wipe out the next ticket, which the agent has begun to type.
    if (box.current && (text !== shown.current || document.activeElement !== box.current)) box.current.value = text;
    if (box.current?.value.trim() === text) {
      dated.current = text;
      // Only the field gives whole minutes. A short ticket without it is about now, whenever it is asked.
      setWritten(isPasted(text) || (at ?? 1) % 60_000 === 0 ? at : undefined);
    }
    shown.current = text;
    measure();
  }, [text, at, visit]);
  useEffect(() => {
    const focusOnSlash = (event: KeyboardEvent) => {
      if (event.key !== "/" || (event.target as Element).matches("input, select, textarea")) return;
      event.preventDefault();
      box.current?.focus();
      box.current?.select();
    };
    if (!box.current?.value) box.current?.focus();
    addEventListener("keydown", focusOnSlash);
    return () => removeEventListener("keydown", focusOnSlash);
  }, []);

  const ask = (tz: string, when = written) => {
    const typed = box.current?.value.trim();
    if (typed) onAsk(typed, tz, when);
  };
  return (
    <form
      class="ticket"
      role="search"
      onSubmit={(event) => {
        event.preventDefault();
        ask(zone);
      }}
    >
      <textarea
        ref={box}
        rows={pasted ? 4 : 1}
        onInput={({ currentTarget: { value } }) => {
          measure();
          if (!mends(dated.current, value)) setWritten(undefined);
          dated.current = value;
        }}
        onKeyDown={(event) => {
          if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
          event.preventDefault();
          event.currentTarget.form?.requestSubmit();
        }}
        aria-label="Ticket"
        placeholder="Type or paste a ticket"
        autocomplete="off"
        spellcheck={false}
        required
      />
      <div class="settings">
        <select
          aria-label="Time zone of the ticket"
          title="The time zone of a ticket that names none"
          value={zone}
          onChange={({ currentTarget: { value } }) => {
            onZone(value);
            if (text) ask(value, written ?? (box.current?.value.trim() === text ? at : undefined));
          }}
        >
          {zones.map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
        <button class="primary">Get verdict</button>
        {(pasted || written !== undefined) && (
          <label class="written" title="What “yesterday” counts from, unless the mail has a date of its own">
            Written
            <input
              type="datetime-local"
              value={clock.field(written ?? serverNow())}
              onInput={({ currentTarget: { value } }) => value && setWritten(clock.fromField(value))}
            />
          </label>
        )}
      </div>
    </form>
  );
}
