# An upgrade soon after a vouch gave up lanes that a later one would have kept

**Found by** an independent test of [the mending of older vouches](vouch-long-before-the-upgrade.md).

**How it showed.** A cluster was rolled within ten minutes of a vouch under 5.0.0. It gave up 26 lanes, with 352 acknowledged reports. The same roll after 615 s kept them all.

**Cause.** Within those minutes, a lost home was made again only if its id had been skipped. But 5.0.0 skips none, and had given the ids to other rooms at once.

**Fix.** The era that the upgrade begins never asks for that proof, however recent its vouch.

**Test.** `TestAVouchLongBeforeTheUpgradeIsMendedWithIt`, now also with no wait, and with nine and eleven minutes.
