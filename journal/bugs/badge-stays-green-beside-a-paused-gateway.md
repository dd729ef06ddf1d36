# The console's badge stayed green while its gateway was paused

**Shown by** its test: after a pause of 30 s, a dead worker showed only after 94 s.

**Found by** an independent test of the console in a browser.

**Cause.** A request that is never answered neither fails nor succeeds. The page then rested five times as long as it had waited.

**Fix.** After 10 s without an answer the badge says so. A rest lasts at most 30 s.

**Test.** `PageHeaderTest.testBadgeTellsOfAGatewayThatIsSilent` failed without the fix.

**Cost.** None.
