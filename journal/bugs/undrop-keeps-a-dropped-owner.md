# A table came back with an owner who was gone

**Found by** an independent test of the operator's commands.

**How it showed.** After `system.restore_table`, a table whose owner had been dropped belonged to no role, and `CREATE USER` of that name got 2BP01.

**Cause.** History keeps a dropped role's name until a namesake is made. The restore left that role's grants out, but not its ownership.

**Fix.** Such a table, and the sequences and functions that come back with it, belong to `administrator`.

**Test.** `SmallRightsTest.testTableOfADroppedOwnerComesBackAsTheAdministrators` failed without the fix.

**Cost.** None.
