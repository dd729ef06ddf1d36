# A temporary table on a lost tile stopped all loads

**Shown by** the loss of a gateway and of all three replicas of a tile, on which one of its sessions had a temporary table. Every load failed with the advice to drop `pg_temp_..._mine`, and that `DROP` got 42P01 (P54).
Found by the tester of [the fix that hid such tables](others-use-a-temporary-table.md), with which it came.

**Cause** That fix hid them from every statement.

**Fix** An administrator's `DROP` finds one by its stored name, as in PostgreSQL. No other statement does.

**Test** `TemporaryTablesTest.onlyAnAdministratorCanDropIt`.

**Cost** None known.
