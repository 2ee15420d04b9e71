# The browser client called the platform's layer control a mute

**How it showed.** The platform switched a host's only encoding off while five watched. The reply said that the host had switched the camera off.

**Cause.** The client reported `muted` whenever all encodings were inactive. A browser does not say who asked for that.

**Fix.** It reports `limited: "other"`, and `muted` only if the app's label says so. A new report field would have needed a new layout and block format for the same fact.

**Test.** "inactive encodings are a limit" in `web/client/test/evidence.test.ts`, for both browsers. It replaces two assertions that they are a mute. The browser scene `encodings-off` now sets the label, and expects what it did.

**Cost.** An app that mutes by its encodings must set the `muted` label, or its mutes count as episodes.
