# An upgrade from 3.0.0 left incidents and finals behind

Found by a review, when `rules_version` rose to 4.

| how it would show | cause | fix | test |
| --- | --- | --- | --- |
| Stored incidents stay as the earlier rules judged them, and differ from `diagnose` | The [second pass](upgraded-incidents.md) ran once, and only over lanes from before cluster version 3 | A cluster version that brings new rules notes the shard's last lane, and starts the pass afresh over all up to it | `TestIncidentsFromBeforeTheUpgradeAreJudgedAgain`, also with an earlier pass that is done or half done |
| A verdict that was final before the upgrade, and is revised after it, has no `earlier` | Finals are stored by `rules_version`, and only the current one was read | With none there, those of earlier versions are read | `TestARevisedVerdictShowsTheFinalOfEarlierRules` |

`TestNewRulesComeWithANewClusterVersion` fails if a release changes its rules and not the cluster version, so later upgrades get the same.
Notes of slices that wait to be judged need nothing: the new rules judge them.

Three real nodes of 3.0.0 were upgraded one by one. A host's fault that 3.0.0 had missed became a final incident, and late reports then showed 3.0.0's finals as `earlier`.

The limit that a slice from before cluster version 3 misses other rooms' changes was no longer true. The pass judges it again, and what it reads is then kept.

**Not chosen.** Holding a final to that of earlier rules. The contract promises one digest for one `rules_version`, and every verdict would become `revised`.

**Cost.** Each upgrade with new rules reads all history once. A revised verdict with no final of its own reads three more notes, at the same time.
