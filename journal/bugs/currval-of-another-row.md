# currval gave another row's number

**Found by** an independent test of clients and transactions.

**How it showed.** With `code text DEFAULT 'P' || currval('ids')` beside a serial column, `COPY` stored an earlier row's code in all its rows. `RETURNING currval(...)` gave the last number for every row.

**Cause.** `COPY` computed each default for a whole batch, and numbered the rows afterwards. `RETURNING` and `DO UPDATE` run after all draws.

**Fix.** If a default reads a current value, `COPY` computes all defaults row by row, serial columns included.
A later part of a statement that reads the current value after several draws is refused with 0A000. An answer would need each row's number to travel with it, and the column itself can be returned instead.

**Test.** `CompoundChangesTest.testCopyGivesEachRowItsOwnCurrentValue` and `testCurrentValueOfAnotherRowIsRefused`, whose six cases failed without the fix.

**Cost.** Only a `COPY` with such a default is slower.

The blocks `copy-stores-the-currval-of-another-row` and `returning-gives-the-last-currval` of the case `changes.sql` showed it.
