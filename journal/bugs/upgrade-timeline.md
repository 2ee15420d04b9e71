# A timeline during an upgrade did not say that it lacked other rooms

Superseded by [one-stop-upgrade.md](../one-stop-upgrade.md).

**How it showed.** While no votes were counted yet, episodes were judged without other rooms, and `other_rooms_missing` was absent.

**Cause.** The search looked only for rooms that were out of reach or had expired.

**Fix.** It also looks for votes that are not counted.

**Tests.** `TestATimelineDuringAnUpgradeSaysThatItLacksOtherRooms`.

**Cost.** None.
