# Claims that only UserInfo gives

**How it showed.** A provider that leaves `email` out of the ID token, as OpenID Connect Core 5.4 allows, had all its agents refused.

**Fix.** Unless the ID token lets the person in with a verified address, UserInfo is asked too. Its `sub` must be the token's, and an address counts only with the `email_verified` that came beside it. If it fails, the ID token decides.

**Test.** `TestAnAddressThatOnlyUserInfoGivesIsLetIn`.

**Cost.** One more request to the provider for such a sign-in.
