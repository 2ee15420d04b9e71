# A vouch for a damaged log lost data unasked

After a power cut one node stayed away and another found its log damaged. `status` asked only whether the disk was the node's own, which it was. The vouch lost acknowledged writes, and the returning node then deleted them.

**Cause.** The copy knew that it had lost entries, but the wait for a silent peer was reported first, and the vouch ended both.

**Fix.** A copy that has lost data refuses a vouch with 409 while a peer is absent, unless it comes with `--accept-loss`. That is never kept for later. `status` warns of the loss, and prints the two commands apart. When every peer answers, nothing more can be saved, and a plain vouch does.

**Tests.** `TestStatusSaysThatAVouchForADamagedLogLosesData`, `TestStatusAdvisesAPlainVouchOnlyForANodeThatHasLostNothing`.

**Cost.** A script that vouches for an emptied node beside a dead one now needs the flag.
