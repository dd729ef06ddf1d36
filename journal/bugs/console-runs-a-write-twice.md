# The console ran a write twice

**Shown by** `console-runs-a-write-twice`: behind a proxy that lost one answer, one click stored an `INSERT` twice, and the page showed `INSERT 0 1`. Found by an independent test of clients.

**Cause** Chromium sends a POST again if a kept connection ends before any byte of the answer. A run's id was refused only while that run lasted.

**Fix** The page gives each run a nonce, and `RecentRuns` answers a repeat with 08007. The id could not serve, since scripts reuse it.

**Test** `ConsoleTest.aRunThatTheBrowserSendsAgainIsNotRepeated`.

**Cost** A gateway keeps up to 1,000 digests for each user of its console. A query whose answer was lost gets that error too.

**Attacked** by an independent test, at 12a2db0a. Seven requests with two nonces, six of them at once, under the same and other ids, stored two rows, and the other five got 08007. No browser was used.
