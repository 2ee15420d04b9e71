# The documented rotation of the signing key ended links and long tokens

**How it showed.** An experiment followed the steps, and customers' links and tokens under `--token-life 72h` got 401.

**Cause.** The steps had the default life of a token built in, and left links out.

**Fix.** They now name both. The product did as it should, so there is no new test.
