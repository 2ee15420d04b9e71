# A background tab's own loss was called a shared fault

**Found by** an independent test of storms with background tabs.

**How it showed.** A viewer lost 3 s of speech in a report of 50 s. The verdict blamed the host's healthy relay, finally: "100 of 520 viewers lost the host's audio together". So it did while another relay failed.

**Cause.** The witnesses of such a report are asked about all its time, and one second of trouble makes one of them hit. In a minute a fifth of a crowd has that much, and most of the rest lose a stray packet.
Those counted as neither hit nor spared, since the loss itself was short. So 99 who were hit at 99 moments outvoted 81 who had nothing at all.

**Fix.** The probe's counts by tick already said how many were hit at each moment. Witnesses now share such a loss only if a quarter more of them were hit at one moment than at the calm ones, on the viewer's relay and elsewhere apart. So they do if a fifth were hit at most moments: I had missed that a steady fault has no calm ones, which an independent test showed. So they do, too, if [30% were hit at any time](rules-fixes-tested.md). Everybody with less counts as spared, and the verdict's own counts follow.
A sender's account of a whole minute no longer clears them either, so it cannot convict their relay by elimination.

**Test.** `TestRecordedCases/sim-background-tab-*`, and the simulator's group `background` in `TestInvariantsHoldInEveryKindOfRoom`.

**Cost.** One more probe for a tab's own fault, to count who shared it. No lane's question or stored form changed.

**Not shown.** A storm on 60,000 viewers gave the same relay five wrong first answers. The last part of the fix is meant for those, but that storm was not played again. Nor did 140 draws of each new kind give this very verdict: it takes a sender with much stray loss.

## What is left

A neighbour's long report dilutes a few seconds of loss to a light sign. Where most of a small relay's viewers are in background tabs, they seem spared, and the viewer's own downlink is blamed.
That is 10 of 223 tickets on a relay in `background-shared-fault`, and was 11. It needs the windows to say that a witness's report was long: `TestNeighboursInBackgroundTabsDoNotClearTheirRelay`.
