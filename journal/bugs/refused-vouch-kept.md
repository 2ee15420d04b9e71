# A vouch that was refused gave data up later

**Found by** an independent test of the vouch and of erasure on real processes.

**How it showed.** One node had lost its disk, and a second was away. A plain vouch for the first was refused, with the advice to start the second. That came back empty too, and the shards went on at once with what the third had. Nobody had said that data could be given up. Nothing was withheld either, so a room that the third had not seen erased was served again.

**Cause.** A copy keeps a vouch until a majority answers, so that the nodes can be vouched for in any order. It also kept one that it had refused for a loss. Once every peer answers, a plain vouch covers a loss, so the kept one was acted on.

**Options.** Withholding the shards for every vouch of such a copy stops the leak, and was tried. A cluster whose absent node came back with everything then answered no ticket until it was given the audit logs. And the second node may be empty only because its volume is not mounted, and the kept vouch would then give up reports that still exist.

**Fix.** A copy that has lost data keeps a vouch only if all its peers answer at that moment. Otherwise `status` asks again once they do, and says what would be given up.

**Tests.** `TestAVouchThatWasRefusedForALossGivesNothingUpLater` and `TestAPlainVouchThatIsRefusedForALossWithholdsNothing`.

**Cost.** The operator gives that vouch a second time.
