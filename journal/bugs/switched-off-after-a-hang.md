# What a person did as their page woke hid the whole hang

**How it showed.** An experiment's pages in Chromium hung, or showed a dialog, during a fault. If the person then muted, hung up or reloaded, the verdict was a final "no episode".

**Cause.** One report covers a hang, and its flags and tracks are those of its last moment. The rules took all of it for time switched off.
A page that closes as it wakes has no counts, and called a hang of over 10 s a sleep. Any hang of over 90 s was called one too.

**Fix.** A stream that is off at a hang's end is excused only from then on, and its silence in the hang is in doubt, since a mute just before the hang gives the same. A viewer whose streams are all off then has the hang missing from their reports. That mends the clients of every release.
The browser client gives up a hang of over 90 s as a dropped report, so that its time is missing.

**Failed try.** Sending such a hang as one report. A second experiment showed that sums over minutes then counted for every moment of them, also in other people's verdicts.

**Tests.** The four cases named `*-as-a-hang-ends` and `*-behind-a-dialog`, and "two minutes of a hang" in `hang.test.ts`.

**Failed try.** Dropping the whole report lost its `last` and the counts of the tracks that stayed on. An experiment found a plain goodbye `inconclusive` for ever after.
That is the case `host-leaves-after-a-dialog`, with `host-mutes-microphone-after-a-dialog` and four rooms in `testdata/scripted`.

**Cost.** A viewer who leaves behind a dialog, and a stream that was switched off early in a hang, are `inconclusive` though nothing was wrong.
