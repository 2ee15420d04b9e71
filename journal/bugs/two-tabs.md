# A second tab went on showing a verdict after Sign out

**How it showed.** A final verdict asks nothing more, so it stayed on the screen, with its names, after the agent had signed out in another tab. A tab also kept the last agent's name after another had signed in.

**Cause.** Tabs share the cookie, but each learned of a change only from a refusal.

**Fix.** A tab tells the others of each sign-out, and of each sign-in with a key or a link, through a `BroadcastChannel`. They drop their page and its address.

**Test.** "a second tab follows the first as it signs out and in", in `web/console/test/signin.test.ts`.

**Cost.** None.
