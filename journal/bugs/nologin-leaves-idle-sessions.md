# NOLOGIN left idle sessions alive, and LOGIN revived them

**Shown by** `nologin-leaves-idle-sessions`: an old session committed its `DELETE` after `NOLOGIN` and `LOGIN`, and an old console token worked again.

**Found by** the review of 2ac506ec.

**Cause.** A login was valid whenever its user could log in with the same verifier, and a change of rights cancelled only a running statement.

**Fix.** Each user has a random login stamp, drawn anew by `NOLOGIN`, a new password and `CREATE USER`. Sessions and tokens are bound to it, so a gateway that sees both changes at once ends them too. A session whose login has ended is terminated (FATAL 28000), and one whose user has no role left loses its cursors' queries.

**Test.** `UsersTest.noLoginEndsIdleSessionsAndLoginBringsNoneBack` and `losingTheLastRoleStopsIdleCursors`; `ConsoleTest.aTokenDoesNotOutliveALockOut`.

**Cost.** A new field of the stored user; an older user has an empty one.

**Attacked.** Someone who did not write the fix changed a password and changed it back, and gave `NOLOGIN` and `LOGIN` under an open transaction: only the session that changed its own password went on, and nothing was committed.
