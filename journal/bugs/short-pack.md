# A pack that was cut short was never deleted

**Cause.** A pack of another size than the catalog's was taken for another pack, left alone and forgotten. One that had grown was not erased from either.

**Fix.** Size no longer decides. A pack in doubt is read, and is another only if its head or an index passes its checksum and contradicts the catalog.

**Tests.** `TestAPackThatWasCutShortStillExpires`, `TestErasureAndRetentionReachADamagedPack`.

**Cost.** One small read before each deletion, and a whole one for a damaged pack.
