# A commit that was stored got an error

**Shown by** the promise check (P4, P17): a `COMMIT` that raced `ALTER USER ... NOLOGIN` got 28000, and its rows were there.

**Cause.** In the simple protocol a portal ran its statement, and then checked the user's rights once more before it gave the tag.
Also, the error of a session that was being ended, 28000 or 57P01, took the place of a commit's 08007.

**Fix.** `Portal` reports what has had its effect without asking again. `ProtocolHandler` sends 08007 as it is, and no other error before `ReadyForQuery`.

**Test.** `CommitAnswersTest`, by a user who locks themselves out. The replaced 08007 was found by reading, and has no test.

**Cost.** None.
