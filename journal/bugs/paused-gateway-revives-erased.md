# Registrations that had failed brought erased rooms back

**Found by** an independent test of erasure. The manual had admitted the part about clocks.

**How it showed.** Registrations timed out at a paused gateway, and the rooms were then erased. When the gateway resumed, 18 of 40 were served again.

**Cause.** A registration was dated when it was handled, and its proposal outran the goroutine in which net/http notices a closed connection. A fast clock likewise dated a failed registration after an erasure that followed it.

**Fix.** The gateway reads the time, and then asks the kernel whether the caller has hung up. The command says that it follows only the erasures of more than 2.5 s before. The home sends it back for any later one, and it comes again only if the caller still waits. Each erasure is dated after the earlier ones of its room, so the time that is sent back stands for them all.

**Test.** `TestARegistrationWhoseCallerHungUpBringsNothingBack` forces the race, with a context that never ends. `TestAHandlerCanAskTheSocketWhetherItsCallerHasHungUp` covers the port, and `TestNothingFromBeforeAnErasureIsReadableAfterIt` the clocks.

**Cost.** One system call for each registration. A proxy must close its connection when its client does, as nothing else tells of that.

**What was left.** A proxy that holds a request, and keeps its own connection open, delivers the same bytes at the same time as a backend that loads the room again. Refusing both would drop what the manual allows. `TestARegistrationThatAProxyDeliversAfterItsCallerHasGoneBringsNothingBack` was marked as a known bug in 4.0.0.

## The proxy

The two requests no longer have the same bytes, as [loading an erased room again must now name the erasure](../erased-data-returns.md#a-delayed-registration). That test passes, with `TestOnlyAReloadThatNamesTheErasureBringsBackASessionOfAnErasedRoom`, and the seeded model has such a proxy.

**What no fix can do.** A session that the cluster has never had, and that gives no `joined_at` or a later one, joins after the erasure by its own account. It is the twin of the next meeting's first: `TestAFirstRegistrationAfterAnErasureIsNewUnlessItsJoinedAtIsFromBefore`.
