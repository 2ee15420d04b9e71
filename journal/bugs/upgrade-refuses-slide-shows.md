# Slide shows were refused during an upgrade

Superseded by [one-stop-upgrade.md](../one-stop-upgrade.md).

**How it showed.** With nodes of two releases and none faulty, a ticket on a very low frame rate got 503.

**Cause.** Release 2.0.0's rules ask the lanes to count grazed sessions as hit, and refuse if a lane does not say that it has. The lanes of 1.0.0 cannot. Today's rules work that out from probes that any release answers, but their lanes had dropped the question too, so the refusal came back at every process of 2.0.0.

**Fix.** Lanes answer that question again. More widely, a question now carries its asker's `rules_version`, and one without it is answered as 2.0.0 would.

| asker | lane | what differs | so |
| --- | --- | --- | --- |
| 2.0.0 | this release | slide shows, overlapping reports | the lane answers in the old way |
| this release | 2.0.0 | overlapping reports, and votes that are still to be counted | the asker goes to an upgraded copy if one answers |
| either | either | `known.v2` | it is asked only from cluster version 3 |
| 2.0.0 | a block sealed by this release | the summary's mark 129 | it takes that for another version, and rebuilds the windows from the reports |

**Tests.** `TestOldLanesCountASlideShowAlike` in `internal/diagnosis/rules`, `TestAProbeOfReleaseTwoCountsASlideShow` and `TestLanesAnswerReleaseTwoAsItsOwnDo` in `internal/cluster/shard`, and the fault harness's upgrades.

**Cost.** Until the version rises, an upgraded process sends its questions to the upgraded nodes. If a shard has no such copy, or that is slow, an old one answers rather than none. A room in which a viewer's reports overlap then [gets 503](one-viewer-hides-outage.md#lanes-and-windows-of-earlier-releases).
And if every shard's answer on a relay comes from an old copy, none says that [votes of 1.0.0's rooms are missing](upgraded-rooms-have-no-votes.md), so a verdict on those times is final as under 2.0.0, and is revised later.
