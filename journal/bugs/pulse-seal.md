# A seal took rooms off the list of relays

**How it showed.** For some seconds after each seal, `GET /v1/relays` and the relays' metrics lacked that shard's rooms.

**Cause.** A pulse read only the votes in memory.

**Fix.** It also reads the blocks on disk that overlap its seconds.

**Tests.** `TestASealTakesNoRoomOffTheListOfRelays`.

**Cost.** For a few seconds after a seal, a pulse decodes that seal's votes.
