# People could not be searched for during an upgrade from 2.0.0

Superseded by [one-stop-upgrade.md](../one-stop-upgrade.md).

**How it showed.** While processes of both releases ran, every search for a person, ticket without a room and `erase person` got 400.

**Cause.** The peer method `stays.v1` had been given a request for many shards at once, under its old name.

**Fix.** That request is `stays.v2`, and is asked from cluster version 3. `stays.v1` is as in 2.0.0.

**Test.** `TestAPeerOfRelease2IsAnsweredAPersonsStays`, and the fault harness with `--upgrade-from` a binary of 2.0.0, which found it.

**Cost.** A search takes a call for each shard until the upgrade is over.
