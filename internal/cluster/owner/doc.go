// Package owner lets the shard that owns a relay answer for that relay's votes, so that a ticket need not ask every
// shard.
//
// Votes are stored only where they were counted, and any shard may have rooms on any relay. If each ticket asked them
// all, its cost would grow with the cluster, and one shard that is down would refuse every verdict on other rooms. So
// each relay has one founding shard as its owner, by a hash of its id.
//
// A copy of the owner gathers the votes from all shards when a ticket first needs them. It keeps them in memory, in
// pages of some seconds, for the tickets that follow. Nothing here is stored, so backups, restores, upgrades and
// retention need not know of it, and an erasure has nothing on disk to reach.
//
// # Why a final verdict may read a page
//
// A final verdict must include all that was acknowledged before it was asked. The owner must therefore know that a page
// is still exact, without asking the shards that it came from.
//
// A second is settled in a page if every shard's watermark had passed it before the page was gathered. From then on,
// only a late report or an erasure changes its votes. Those are rare, so they bear the cost: neither is acknowledged
// until the owner's log has a notice of it (package notice).
//
// The notices make up the owner's board. Each question comes with the board as of a read that began after the question,
// and a page keeps the board's stamp from before it was gathered. If the two stamps are equal, no change to the page's
// settled seconds was acknowledged in between. If they differ, the page is gathered again. A verdict that may be final
// is given only such seconds, or votes that were gathered after it was asked.
//
// # Provisional verdicts
//
// Any other verdict may read other rooms 5 s behind, and is given pages that are up to openLife old. The answer says how old, so that
// a held ticket is heard again in time. Its own room must not be behind, so the ticket reads that from its own lanes.
//
// But no verdict may be provisional after it was final, perhaps at another copy. The watermark in an old page therefore
// never shows that a relay is still open. The shard whose watermark was the lowest is asked again, and one shard that
// has not passed is proof.
//
// # When a shard is down
//
// A shard that is down stops no answer from settled pages. It acknowledges nothing meanwhile, and if it is only cut off
// from the owner, it acknowledges nothing that would change them. If the votes have yet to be gathered, any one copy of
// that shard can give its part, provided that it has applied the last change that the owner has a notice of.
//
// While the owner itself is down, final verdicts on its relays are refused, and so are late reports on them.
package owner
