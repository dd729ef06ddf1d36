# A temporary table on a lost tile stopped all loads

**Shown by** the loss of a gateway and of all three replicas of a tile, on which one of its sessions had a temporary table. Every load failed with the advice to drop `pg_temp_..._mine`, and that `DROP` got 42P01 (P54).
Found by an independent test of [the fix that hid such tables](others-use-a-temporary-table.md), with which it came.

**Cause** That fix hid them from every statement.

**Fix** An administrator's `DROP` finds one by its stored name, as in PostgreSQL. No other statement does.

**Test** `TemporaryTablesTest.onlyAnAdministratorCanDropIt`.

**Cost** None known.

**Attacked** by an independent test, at 49aeada9. A loader was refused and a DROP under the owner's open write gave 40001, but of two temporary tables whose names share 21 bytes the DROP takes the wrong one (`drop-of-anothers-temporary-table-takes-the-wrong-one`); a lost tile was not tried again.
