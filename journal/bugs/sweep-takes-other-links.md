# Erasing anybody removed other customers' links

**How it showed.** Release 2.0.0 made a link with the side `none`, in a room that 1.0.0 had stored. After the upgrade `erase person nobody` gave 404, and so did the link. Nothing in the room had expired.

**Cause.** A link of 2.0.0 has a name and no id, so the sweep removes it once its session may have expired. Without an episode it went by the room's age. A room of 1.0.0 has no date, and one in constant use is older than the retention.

**Fix.** With no episode, `compared` counts the person's own sessions that reported in the span. A link that has one goes by its span, as one with an episode does.

**Test.** `TestASweepSparesTheLinkOfSomebodyElseWhoHadNoEpisode`.

**Failed try.** Going by the side `none` would have kept an erased name: somebody who was not in the room then gets `none` too.

**A second case.** A review found that any name's erasure still removed a link on a span in which its person sent no report, as nothing shows whose it is. The sweep now takes only the name out of a link that it cannot place, and the link goes on working. Matching the name against the roster would have kept that of an erased namesake.

**Cost.** Such a link's page no longer says whom it is for.
