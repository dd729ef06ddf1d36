# A waiter's IN or EXISTS accepted a new partner

**Found by** an independent test of the new locks, before their release.

**How it showed.** `DELETE FROM t WHERE n IN (SELECT n FROM p)` waited for a change of `t.n`, and deleted the row if the new value matched another row of `p`. PostgreSQL skips it. So did `USING` beside a subquery that reads the target.

**Cause.** The plan has a semi-join for a policy and for most subqueries. PostgreSQL binds a row to its partners only where its own planner makes a join, and [binding all](waiting-update-under-a-policy-is-skipped.md) lost edits.

**Fix.** The translator, which still sees the query's text as algebra, notes in `RecheckMarks` the subqueries that PostgreSQL 15 turns into joins. A policy is translated with other bindings, so it gets no mark.
For the recheck, a `DELETE ... USING` is planned again as a join.

**What differs on purpose.** PostgreSQL does not test a `NOT EXISTS` again, and so deletes a row that now has a partner. Geoquilt spares it.

**Left at first.** An `EXISTS` with a further subquery or a `WITH` [was dealt with later](nested-exists-differs-after-a-wait.md).

**Tests.** In `LockWaitsTest`, `testChangedRowIsNotMatchedWithANewPartnerInASubquery` and eleven statements of `testOnlySubqueriesThatAreJoinsKeepTheirPartners` failed without the fix. The expected rows come from PostgreSQL 15.

**Cost.** A `DELETE ... USING` that has waited is planned twice.
