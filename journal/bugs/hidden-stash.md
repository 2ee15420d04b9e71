# A hidden page stored its reports only as it hid

**How it showed.** A page that was ended after two hidden minutes offline had stored 0 of 120 reports.

**Cause.** Only `visibilitychange` wrote to storage.

**Fix.** While hidden, each report and each ack writes it again. The old entry goes only once the new one is written, or a full storage would lose both.

**Test.** `web/client/test/hidden_stash.test.ts`.

**Cost.** A hidden page writes to `sessionStorage` up to twice a second: a few hundred characters, or 128 K after a quarter of an hour offline.
