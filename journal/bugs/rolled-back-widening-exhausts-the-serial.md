# A widening that is rolled back exhausts a serial column

**Shown by** `rolled-back-widening-exhausts-the-serial`: after `BEGIN; ALTER TABLE w ALTER id TYPE bigint; SELECT setval('w_id_seq', 3000000000); ROLLBACK`, every insert that draws a number got 22003.
Found by an independent test of [the fix](rolled-back-alteration-forgets-a-setval.md) that caused it.

**Cause.** Until its commit a transaction counted on the original table's counter, which never goes back, also beyond what the original's column holds.

**Fix.** `SerialCounters` keeps such numbers in the transaction. If there are any, its commit gives the copy a counter of its own, which is then past all that the original could hold.

**Test.** `GivenSerialsTest.aWideningThatIsRolledBackLeavesNumbersToDraw` and `aWidenedColumnCountsOnPastTheOldType`.

**Cost.** Numbers that such a transaction took beyond the old type can come again after its rollback, and so can the others of the batch that passed the limit. Speed: not measured.

**Attacked** by an independent test. Such a number was forgotten if a second copy took it and was undone by `ROLLBACK TO` (`setval-under-a-second-copy`). Copies of one type now share it, and the second test shows that.

**Attacked** by an independent test, at 0a74dcbe. Compared 42 histories of alterations, savepoints and counters with 0e6dd529; no rollback exhausted a column. One differs for the worse: a setval past the old type is forgotten if a second alteration before it is undone by ROLLBACK TO, though the widening stays.

**Attacked** by an independent test, at 9072ce14. A setval past the old type under a second copy outlived ROLLBACK TO, and after a whole rollback the column went on with 101.

**Attacked** by an independent test, at 66c424be. Ten histories of two or three copies, savepoints, `setval` and `nextval` were run beside 0e6dd529. None exhausted a column or forgot a number of a widening that was committed.
