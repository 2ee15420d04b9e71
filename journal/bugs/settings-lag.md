# Acknowledged settings did not hold yet

**How it showed.** In the fault harness (seeds 115 and 302), a keynote was registered 0.7 s after a new lane size had been acknowledged, on throttled nodes. Its tickets took 1.8 s for the rest of the run, as those of a room of many tiny lanes do.

**Cause.** The directory acknowledged the change, and each shard's leader proposed it on a later tick, once it had the new map. The runbook's "within a second" had no bound behind it.

**Fix.** The call proposes the settings to every shard, and succeeds once all have them.

A first try missed that a shard puts settings off in silence while it grows during a backup's cut. It now refuses them, and the call waits.

**Tests.** `TestSettingsHoldOnceTheyAreAcknowledged` and `TestSettingsThatABackupPutsOffAreRefused`.

**Cost.** While a shard is down the call gets 503. The change is stored all the same, as the error says, and is safe to repeat.
