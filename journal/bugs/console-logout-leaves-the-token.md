# Log out left the token valid

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** A copy of the tab could read and write for up to 12 hours after Log out.

**Cause.** A token was signed and not stored, and Log out only cleared the tab.

**Fix.** `LoginTokens` remembers each token at the one gateway that takes it. `POST /api/logout` forgets it and cancels its requests. If the gateway does not confirm that, the page says so and tries again when it is loaded. A list of revoked tokens lost, because no limit on its size is safe: dropping an entry revives a token.

**Test.** Without the fix, the copy in `PagePrivacyTest.testLogOutEndsItsTokenAndWorkButNoOtherLogin` got `INSERT 0 1`. `LoginTokensTest` covers expiry, other gateways and the limit; it tests the new class, so it could not run without it.

**Cost.** A gateway keeps up to 10,000 tokens for a user, and a further login ends the oldest.
