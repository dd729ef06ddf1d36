# A correlated grouping failed under a policy

**Found by** an independent test of the new barrier, before any release had it.

**How it showed.** A lateral subquery that grouped or ranked by a value of the outer row gave XX000. In release 0.5 it did so only in an export or a saved result.

**Cause.** The analysis of which keys come from shapes did not expect the negative numbers of outer values. Safe order by default sent every query under a policy there.

**Fix.** It reads those numbers, and takes an outer value to come from a shape.

**Test.** The family `order` of `TwinDatabasesTest` failed without the fix.

**Cost.** None.
