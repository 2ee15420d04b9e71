import { useCallback, useRef } from "preact/hooks";
import { useAddressField } from "../address";
import { parseTime } from "../route";
import type { Steer } from "./Scrubber";
import { show, viewInAddress, type View } from "./view";

/**
 * useView is the time on show and the cursor. Once the agent has moved either, both are kept in the address.
 * Until then a change of `basis`, such as a waiting verdict that finds its episode, starts from `first` again.
 */
export function useView(first: () => View, basis?: unknown): [View, Steer] {
  const [kept, keep] = useAddressField("shown");
  // Several moves can come between two renders, and each starts from the one before.
  const latest = useRef<View | undefined>(undefined);
  const startedOn = useRef(basis);
  if (kept === "" && basis !== startedOn.current) latest.current = undefined;
  startedOn.current = basis;
  latest.current ??= parseView(kept) ?? first();
  const steer = useCallback<Steer>(
    (change) => {
      latest.current &&= change(latest.current);
      keep(latest.current ? viewInAddress(latest.current) : "");
    },
    [keep],
  );
  return [latest.current, steer];
}

function parseView(text: string): View | undefined {
  const [from, to, cursor] = text.split("-").map(parseTime);
  return from && to && cursor && from < to ? show({ from, to }, cursor) : undefined;
}
