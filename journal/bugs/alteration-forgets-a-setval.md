# An alteration forgot a setval

**Shown by** `BEGIN; ALTER TABLE t ADD w int`, then `setval('t_id_seq', 5000)` in another session, then `COMMIT`: the next number was 3. A value that the same transaction had given and deleted was forgotten too. Found by an independent test of the core.

**Cause** The copy took its original's counter when the `ALTER TABLE` ran.

**Fix** The commit carries it over again.

**Test** `GivenSerialsTest.theCounterDoesNotGoBackWhenAnAlteredCopyIsCommitted`.

**Cost** Two more reads and a write of the catalog in such a commit; not measured. A `setval` that runs during the commit itself can still be missed. No number is given twice by that.

**Attacked** by an independent test, at 49aeada9. In 23 transactions and under concurrent inserts no row was lost and no stored id doubled, but a setval is still forgotten if the altering transaction rolls back or it falls into the commit (`rolled-back-alteration-forgets-a-setval`).
