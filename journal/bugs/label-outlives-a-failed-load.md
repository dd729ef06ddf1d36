# A failed load's label was committed by the next write

**Shown by** `label-outlives-a-failed-load`: after a syntax error, a bad option or a read-only transaction, `system.loads` showed an absent load as committed. Also, a second `SET` in a transaction replaced the first label, whose retry then doubled the rows.

**Found by** the review of 2ac506ec.

**Cause** The label was used up only once a statement had joined the load, and was read only at the commit.

**Fix** `PendingLabel` uses it up at any failure of a transaction that was sent a load's statement, or a text that does not parse and is not plainly something else. A failed query or definition leaves it: otherwise a script that is run again, and fails at its `CREATE TABLE`, would load without a label. `TransactionLabel` keeps the label from the first write on, and another fails with 25001.

**Test** `LabelRetriesTest.aLoadThatFailsBeforeItWritesUsesItsLabelUp`, `aTransactionHasOneLabel`.

**Cost** None.
