// Tells a ticket that an agent has mended from the next one, which often shares a form's header and footer with it.

/** A ticket longer than this was pasted, and may have been written some time ago. */
const typedLength = 80;
export const isPasted = (text: string) => text.length > typedLength || text.includes("\n");

/** bringsTicket reports whether an edit that left text in the box pasted or dropped a ticket, and not a name or an id. */
export function bringsTicket({ inputType, data }: InputEvent, text: string): boolean {
  return inputType.startsWith("insertFrom") && (data === null || isPasted(data.trim()) || data.trim() === text.trim());
}

/** respells reports whether most of a word is left at the ends of another. */
function respells(before: string, after: string): boolean {
  const shorter = Math.min(before.length, after.length);
  let [start, end] = [0, 0];
  while (start < shorter && before[start] === after[start]) start++;
  while (start + end < shorter && before.at(-1 - end) === after.at(-1 - end)) end++;
  return 2 * (start + end) > before.length;
}

/** mends reports whether edits have only added and respelt words, and replaced at most one, such as a wrong room. */
export function mends(before: string, after: string): boolean {
  const words = (text: string) => new Set(text.match(/\S+/g));
  const [old, now] = [words(before), words(after)];
  const added = [...now].filter((word) => !old.has(word));
  const isLost = (word: string) => !now.has(word) && !added.some((other) => respells(word, other));
  return [...old].filter(isLost).length <= Math.min(1, old.size - 1);
}
