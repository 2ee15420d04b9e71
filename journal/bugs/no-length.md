# A pack without a Content-Length

**How it showed.** A proxy sent whole objects in chunks. Erasing one lane then wrote zeros over the whole pack.

**Cause.** An unknown length was taken for 0, and what a pack lacks of its size is written as zeros.

**Fix.** An answer without a length fails. A pack is replaced only if each reading has the size and the version that were seen when it was recognised, so a wrong length or a missing ETag fails too.

**Test.** `TestAnErasureKeepsTheRestOfAPackThatComesWithoutALength`.

**Cost.** Behind such a proxy nothing is archived or erased, and the alert says so.
