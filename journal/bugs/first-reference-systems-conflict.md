# The first additions to spatial_ref_sys conflicted

**Found by** an independent test of transactions.

**How it showed.** Two transactions added a cluster's first reference systems at once. The second to commit failed with 42P07, and lost all else that it had loaded.

**Cause.** The list is a view until it is first changed, and each transaction created the table for itself.

**Fix.** The table is created in a transaction of its own. A `REPEATABLE READ` transaction cannot see such a table, so it still creates its own, and if it loses that race it now gets 40001.

**Test.** `FirstReferenceSystemsTest`. Both of its tests got 42P07 without the fix.

**Cost.** The table stays, with the built-in rows, even if the addition is rolled back.
