import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { serverNow } from "./api/request";
import { Clock } from "./clock";
import type { Ticket } from "./route";
import { bringsTicket, isPasted, mends } from "./sameTicket";

const zoneKey = "freezeframe.zone";

/** usualZone is for an address that names none. A choice lasts as long as the tab: the next customer may be elsewhere. */
export const usualZone = () => sessionStorage.getItem(zoneKey) ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
export const keepZone = (zone: string) => sessionStorage.setItem(zoneKey, zone);
/** A ticket that is being typed as the sign-in ends waits here for the next one. */
const draftKey = "freezeframe.draft";
export const forgetTab = () => [zoneKey, draftKey].forEach((key) => sessionStorage.removeItem(key));

/** Typing a zone's name chooses each zone that matches on the way, so the ticket is asked again only once the choice has stood this long. */
const zoneSettleMs = 700;

interface Props {
  ticket: Ticket;
  /** A new visit puts its text in the box. */
  visit: number;
  zone: string;
  onZone: (zone: string) => void;
  onAsk: (text: string, zone: string, at?: number) => void;
}

export function TicketBox({ ticket: { q: text = "", at }, visit, zone, onZone, onAsk }: Props) {
  const box = useRef<HTMLTextAreaElement>(null);
  const [pasted, setPasted] = useState(false);
  // The time at which the text in the box was written, if that need not be now.
  const [written, setWritten] = useState<number>();
  // The agent is told if a new text has cost that time.
  const [undated, setUndated] = useState(false);
  // The text that was last given a time. Edits are held against it, so that small ones add up and can be undone.
  const dated = useRef<{ text: string; at?: number | undefined }>({ text });
  const date = (when?: number) => {
    dated.current = { text: box.current?.value ?? "", at: when };
    setWritten(when);
    setUndated(false);
  };
  const clock = useMemo(() => new Clock(zone), [zone]);
  const measure = () => setPasted(isPasted(box.current?.value ?? ""));
  const zones = useMemo(() => [...new Set(["UTC", ...Intl.supportedValuesOf("timeZone"), zone])], [zone]);
  const shown = useRef<string | undefined>(undefined);
  useLayoutEffect(() => {
    // An answer that arrives must not wipe out the next ticket, which the agent has begun to type.
    if (box.current && (text !== shown.current || document.activeElement !== box.current)) box.current.value = text;
    if (box.current?.value.trim() === text) {
      // Only the field gives whole minutes. A short ticket without it is about now, whenever it is asked.
      date(isPasted(text) || (at ?? 1) % 60_000 === 0 ? at : undefined);
    }
    shown.current = text;
    measure();
  }, [text, at, visit]);
  useLayoutEffect(() => {
    const area = box.current;
    if (!area) return;
    area.value = sessionStorage.getItem(draftKey) ?? area.value;
    sessionStorage.removeItem(draftKey);
    measure();
    return () => {
      if (area.value.trim() !== shown.current) sessionStorage.setItem(draftKey, area.value);
    };
  }, []);
  const zoneTimer = useRef<number | undefined>(undefined);
  useLayoutEffect(() => () => clearTimeout(zoneTimer.current), [visit]);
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
        onInput={(event) => {
          const { value } = event.currentTarget;
          measure();
          const isNew = value === "" || bringsTicket(event, value);
          const kept = !isNew && mends(dated.current.text, value) ? dated.current.at : undefined;
          if (isNew) date(undefined);
          setWritten(kept);
          setUndated(value !== "" && kept === undefined && (undated || written !== undefined));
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
            const when = written ?? (box.current?.value.trim() === text ? at : undefined);
            clearTimeout(zoneTimer.current);
            if (text) zoneTimer.current = window.setTimeout(() => ask(value, when), zoneSettleMs);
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
              onInput={({ currentTarget: { value } }) => value && date(clock.fromField(value))}
            />
          </label>
        )}
        {undated && (
          <p class="written" role="status">
            This looks like another ticket, so it counts from now.
          </p>
        )}
      </div>
    </form>
  );
}
