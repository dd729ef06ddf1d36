# A waiting UPDATE under a policy skipped its row

**Found by** an independent test of the new locks, before their release.

**How it showed.** A site moved from one of a ranger's districts to another while he waited to edit it. His statement answered `UPDATE 0`.

**Cause.** The [fix for new partners](waiting-change-joins-new-partners.md) bound a row to its former partners in every semi-join. PostgreSQL does so only for the subqueries that its planner turns into joins, and never for a policy.

**Fix.** Only `FROM` and `USING` bind partners. Copying the rules of that planner would have skipped a row at each mistake, whereas a subquery that is tested anew changes only rows that pass it.

**Test.** `LockWaitsTest.testPolicyIsTestedAnewForAChangedRow` failed without the fix.

**Cost.** After a wait, a plain `EXISTS` or `IN` accepts a new partner, where PostgreSQL skips the row.
