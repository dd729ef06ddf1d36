# Some true retries fail (partly open)

**Shown by** the promise check (P6) and a review, as `some-true-retries-fail`. The load is stored once, and the retry changes nothing, but it gets an error.

**Cause** A label kept only 16 of the writes that failed and were undone, and none that failed while it was described. The client then did not go back as it had, and sent another load (42710).
A script's [second drop](second-drop-takes-the-committed-load.md) had no key, nor had its definitions but the first.

**Fix** A write that cannot be described is recorded and replayed like one that cannot be run. Beyond 16 failures the label keeps each SQLSTATE once, and a retry lets such errors through.
Each definition between a labelled drop and its load has a key, made of its words.

A `COPY` that failed on its lines was not recorded, and so could not fail again once its table was gone. Now it reads the rest of them, and is known by their hash.
And after a savepoint every bad value was passed on to the client, even if the first attempt had taken that row, and only then added a column or a `CHECK` (found by the author, by reading). Now the record decides, if it lists all bad rows.

Three cases stay open, since they need more of the first attempt than 20,000 labels can keep:

- A query of a table that the first attempt dropped has no true answer any more (55000), nor have the types of an `INSERT`'s parameters for it. One would have to keep every answer, of any size, or the table itself, which P55 forbids. An invented answer would be a wrong one.
- Nor has `RETURNING` (55000; noted by the check of the promises). The first attempt's serial numbers and defaults are kept only in its rows, which may have changed since, and to return none would tell the client that none were stored.
- After over 16 failures, or 8 bad rows, an error that the first attempt's effects cause cannot be told from one that it met too. That would take a bit for every statement of the load.

**Test** In `LabelRetriesTest`: `aRetryMayUndoManyFailures`, `soDoesAWriteThatFailedWhileItWasDescribed` and `aScriptOfManyDefinitionsCanBeSentAgain`. `aRetryMayQueryATableThatItDrops` and `aRetryMayReturnItsRows` are expected to fail. For bad rows, `UndoneWritesTest`.

**Cost** A row in `system.loads` for each such definition, which counts among the 20,000 labels. Under a label and after a savepoint, a `COPY` reports a bad line only at its end; and a load that sends a bad row which the first attempt did not send is no longer a retry (42710), even if it would have undone it.

**Attacked** by an independent test, at f42ae11e. 248 random labelled loads with savepoints, bad COPY lines and values, and changes of columns and checks were each sent twice: every retry that was sent got the first attempt's answers and changed nothing.

**Also open** `retry-after-an-unlabelled-swap-is-refused`, found by a second independent test of the promises: a true retry gets 42710 once its table has been replaced, without a label, by one with rows.
2ac506ec let it succeed; it is a cost of [that fix](label-refill-is-dropped.md). `LabelRetriesTest.aRetryMayFollowASwapWithoutALabel` shows it.
No fix is safe: a table that was dropped and made anew with other rows must be refused (P8), and the catalog does not know whether a new table's rows were copied from the old one.

**Also open** `ogr2ogr -overwrite` under a label exits with 1 when it is repeated, if its first run found no table. Found by an independent test. That run sent no `DROP`, so the second is no retry of it, and [its `DROP` gets 55000](resent-script-whose-drop-was-not-recorded.md); the rows stay.
To pass over the `DROP` would acknowledge one that was never carried out, since nothing says that the same load will follow. If the table was there at first, the repetition exits with 0. `LabelRetriesTest.aRetryMayDropTheTableThatItsFirstAttemptMade` shows it.
