# The next user inherited the screen

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** After a gateway's restart, whoever logged in saw the last user's rows, map and queries. A pending `INSERT` ran as the new user.

**Cause.** A request that got 401 opened the login over the live page, and was sent again with whatever token came of it.

**Fix.** A page serves one login. Its end aborts all requests and reloads the page, and nothing is sent again. What the tab has stored is cleared unless the same user returns. Clearing each module's state instead would have left the editor's history, and whatever the next module forgets. The first version still leaked the editor's text, which was read before the login; the test caught that.

**Test.** Without the fix, `PagePrivacyTest.testNextUserGetsACleanPage` found the osprey on the page, and `testPendingWriteDoesNotRunAsTheNextUser` found the row stored. `testSameUserKeepsTheDraft` guards what worked before.

**Cost.** A user whose login ends keeps the editor's text but loses the result.
