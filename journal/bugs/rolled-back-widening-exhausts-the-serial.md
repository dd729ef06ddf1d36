# A widening that is rolled back exhausts a serial column (open)

**Shown by** `rolled-back-widening-exhausts-the-serial`: after `BEGIN; ALTER TABLE w ALTER id TYPE bigint; SELECT setval('w_id_seq', 3000000000); ROLLBACK`, every insert that draws a number gets 22003.
Found by the tester of [the fix](rolled-back-alteration-forgets-a-setval.md) that caused it.

**Cause.** Until its commit a transaction counts on the original table's counter, which never goes back, also beyond what the original's column holds.

**Fix.** None was tried. Such a value could stay on the copy's counter. The fix that caused it stays, since the old bug gave a wrong number and this one an error.

**Test.** `GivenSerialsTest.aWideningThatIsRolledBackLeavesNumbersToDraw`, an expected failure.
