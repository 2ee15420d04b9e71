# The next ticket was read as of the one before

**How it showed.** An experiment pasted one web form's ticket over another's. The console kept the first one's Written, so "just now" searched the wrong minutes and gave a final "No fault found".

**Cause.** An edit counted as mending a ticket if it left half of the text, and two tickets of one form share that much. Each key was also held against the text before it, so any text could be typed over.

**Fix.** A pasted or dropped ticket always starts afresh. Other edits are held against the text that got the time, word by word: they may add and respell words, and replace one.

**Test.** "the next ticket from the same form does not get the time of the one before" in `web/console/test/agreement.test.ts`.

**Cost.** An agent who pastes the same ticket again, or replaces two words of it, sets Written again.
