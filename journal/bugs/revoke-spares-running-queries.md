# A REVOKE on a table spared running queries

**Found by** an independent reading of the manual, as [contradiction 10](../contradictions.md).

**How it showed.** A query stopped when its user lost a role, but ran on and sent its rows after `REVOKE SELECT`.

**Cause.** A gateway follows the users, but read the grants only when a statement or a `FETCH` began.

**Fix.** While any query that needs a privilege runs, its gateway reads the latest grants once a second, and stops those that have lost a privilege to read.
The whole check of `FETCH` was not taken over, since it would also stop a running report when its view is replaced or its table is dropped.

**Test.** `ResumedCursorTest.testRevokeOnATableStopsOnlyTheRunningQueriesThatNeedIt` failed without the fix.

**Cost.** One small read of the catalog a second. An open cursor stays closed though the privilege is granted again later.
