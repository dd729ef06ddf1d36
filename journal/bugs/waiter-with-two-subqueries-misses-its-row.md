# A recheck lost track of a scan

**Found by** an independent test of the rechecks, before their release.

**How it showed.** A waiting change with two correlated subqueries skipped its row, stored NULL, or deleted a row that no longer matched. `SET balance = balance_of(id) + 1` overwrote the change that it had waited for.

**Cause.** The recheck knows the target's scan, and those of volatile functions, by their identity. `KeyedPlan` copied a scan to append its row id, although the scan had one.

**Fix.** It keeps a scan that ends with its row id, as every scan of a logical plan does. Nothing else copies a scan before the optimizer.

**Test.** `LockWaitsTest.testRecheckFollowsScansThroughSeveralSubqueries` failed without the fix. It replaces the cases `waiter-with-two-subqueries-misses-its-row` and `waiter-looks-up-an-old-value`.

**Cost.** None.
