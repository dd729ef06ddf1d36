# A rejected row used up a serial column

**Shown by** `rejected-row-moves-the-serial`: after a row with 2147483647 failed its check, every insert failed with 22003.

**Found by** the review of 2ac506ec.

**Cause** The counter moved past a given value when the row arrived, before checks, keys and the commit.

**Fix** The load remembers the greatest given value, and moves the counter just before it is published, after its keys were searched. Its own numbers
follow that value at once, and so move the counter as any number does; but if there is no room for them, it fails without touching the counter.

**Test** `SessionValuesTest.aValueThatIsNeverStoredLeavesTheCounterAlone` and `laterNumbersFollowAValueThatIsStored`.

**Cost** One write to the catalog at the commit, in place of one for each batch. Until then another session can be given the same number, as in
PostgreSQL; a key then fails the second to commit.

**Attacked.** Two transactions that were given and drew the same number, in both orders and at two isolation levels, never both committed; a rename, `UPDATE` or `TRUNCATE` in the load kept the counter ahead.
A number that was drawn after a given value still moved the counter: see [rolled-back-value-moves-the-serial](rolled-back-value-moves-the-serial.md).
