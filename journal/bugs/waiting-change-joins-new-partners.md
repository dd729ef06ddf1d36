# A change that had waited joined its row to new partners

**Found by** an independent test of the new locks, before their release.

**How it showed.** `DELETE FROM t USING p WHERE p.n = t.n` waited for a transaction that changed `t.n`. If the new value matched another row of `p`, it deleted the row. PostgreSQL skips it. `UPDATE ... FROM` did the same.

**Cause.** The recheck joined a row's latest version to the whole of the other tables. PostgreSQL tests it only against the rows to which the old version was joined.

**Fix.** `RecheckPlanner` puts each row's former version beside it, and requires the terms that join it to `FROM` or `USING` of both versions. Comparing the partners' row ids would have failed for subqueries and `VALUES`, which have none.
At first it bound every semi-join too, which [was wrong](waiting-update-under-a-policy-is-skipped.md).

**The same mistake elsewhere.** A correlated aggregate hid the target's scan from the recheck, so that its subquery read later rows.

**Tests.** `LockWaitsTest.testChangedRowIsJoinedOnlyToItsFormerPartners` failed for six of its present statements without the fix, and `testWaiterTestsAgainOnlyTheRowsThatItFound` for its new one.

**Cost.** The recheck of a join scans the target once more.
