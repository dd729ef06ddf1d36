# A cast to oid read hidden values

**Found by** an independent test of the new barrier, before any release had it.

**How it showed.** `(CASE WHEN lon > x THEN 9999999999 ELSE 1 END)::oid = 1` passed a barrier with a subquery, and failed on hidden rows.

**Cause.** The allow-list took over the older rule that an implicit cast of an integer cannot fail. That to `oid` can.

**Fix.** The list names the types of casts and comparisons. `Expressions.mayFail` had the same mistake.

**Test.** `LeakproofTest` tries all that the list allows on extreme values. It and `TwinDatabasesTest` failed without the fix.

**Cost.** None.
