# What a person did as their page woke hid the whole hang

**How it showed.** A tester's pages in Chromium hung, or showed a dialog, during a fault. If the person then muted, hung up or reloaded, the verdict was a final "no episode".

**Cause.** One report covers a hang, and its flags and tracks are those of its last moment. The rules took all of it for time switched off.
A page that closes as it wakes has no counts, and called a hang of over 10 s a sleep. Any hang of over 90 s was called one too.

**Fix.** The rules take such a report for missing, since a mute just before the hang gives the same. That mends the clients of every release.
The browser client keeps a hang of up to an hour if the page was in view and half the usual packets came.

**Tests.** The four cases named `*-as-a-hang-ends` and `*-behind-a-dialog`, and the hangs of 95 and 600 s in `hang.test.ts`.

The test "no interval covers a sleep through which the steady clock ran" had packets arriving all through its sleep. They now stop, as they do in a real one.

**Cost.** Those tickets are `inconclusive`, also when nothing was wrong, if their span reaches into the hang.
