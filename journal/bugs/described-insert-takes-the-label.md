# Describing an insert into spatial_ref_sys committed the label

**Found by** reading, as a lead, and then confirmed.

**How it showed.** A client set a label and had `INSERT INTO spatial_ref_sys` described before it ran it, as asyncpg does. The label was committed with 9,505 rows, so a retry would have been told that its row was stored.

**Cause.** The first write to that list, even a described one, stores the built-in systems in a table. Those rows counted as the client's.

**Fix.** That copy is no longer a change of rows in the label's sense.

**Test.** `LabelOwnersTest.testDescribedInsertOfAReferenceSystemLeavesLabelToItsExecution`, which failed without the fix.

**Cost.** None.
