# A table came back without a restrictive policy

**Found by** an independent test of the operator's tools.

**How it showed.** A script dropped a table and a group, and made the group again. After `system.restore_table`, the group's members saw the rows that a restrictive policy had hidden from them.

**Cause.** A dropped role is taken out of the past's grants and policies, so that a new role of its name gets nothing. A policy without roles was removed, whatever its kind.

**Fix.** A restrictive policy that loses a role applies to `PUBLIC`, since nothing says who the members were. That holds in history, in `system.restore_table` and in a backup that races a `DROP ROLE`.
Leaving out all the table's policies lost, since it hides more rows from everybody, and loses the conditions.

**Test.** `RestoreTableTest.testRestrictivePolicyOutlivesItsRole` failed without the fix, and the case of this name holds.

**Cost.** Other roles see fewer rows than before, until the owner alters the policy.
