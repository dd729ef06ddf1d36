# A labelled load into a table that was made anew was dropped

**Shown by** `label-refill-is-dropped`: acknowledged if the new table had any row, and a true retry was refused after `ALTER TABLE` and `TRUNCATE`. `many-writers-skip-a-dropped-table`: `load --writers` exited with 0 after `DROP TABLE`.

**Found by** the review of 2ac506ec.

**Cause** `ALTER TABLE` gives a table a new id, so the check guessed by whether it had rows. `system.append` did not look at its targets at all.

**Fix** A table has an `Ancestry`, which a copy inherits. A label records that of each table that its load wrote to and left, and `RetryCheck` wants all of them still there, and no other under their names. A table that a *labelled* load drops and makes again in one transaction inherits it too: that is a replacement, like `TRUNCATE` and `COPY`, after which late retries were promised to succeed, and `faults/` sends them.

**Test** `LabelRetriesTest.aTableThatWasMadeAnewIsAnother` and the test after it; `ManyWritersTest.aTableThatWasMadeAnewIsNotTakenForLoaded`.

**Cost** Two new optional fields in a table's entry. Tables of earlier releases have an incomplete ancestry, and their labels keep the old guess.

**Attacked.** A labelled load into a temporary table was taken for a retry in another session, whose own table stayed empty. A load of only temporary tables now records them, and gets 42710 there (`LabelRetriesTest.aLoadOfOnlyTemporaryTablesIsNoRetryInAnotherSession`).
A labelled replacement that left the table empty made the retry succeed, where 2ac506ec refused it (P8). Only a table that gets rows succeeds its namesake now (`aTableThatWasMadeAnewIsAnother`).
