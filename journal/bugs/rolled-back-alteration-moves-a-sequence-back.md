# A rolled-back ALTER SEQUENCE left the sequence set back

**Found by** an independent test of clients and transactions.

**How it showed.** `BEGIN; ALTER SEQUENCE s MAXVALUE 9999; SELECT setval('s', 1); ROLLBACK` left the sequence at its start, so ids were given twice.

**Cause.** PostgreSQL gives an altered sequence a new file, which the rollback discards. Here only `RESTART`, and a `setval` beyond the committed bounds, made a new origin.

**Fix.** After an alteration, the first `setval` makes a new origin. So does the first draw if it could go back, under `CYCLE` or a reversed direction.
Making one at every alteration lost: widening a column would then conflict with every client that draws meanwhile. Other draws still leave a gap after a rollback, which is promised.

**Test.** `SequencePositionsTest.testRollbackOfAlterationUndoesTheMovesBack`, whose four cases failed without the fix.

**Cost.** Such a block can fail with 40001 beside others' draws, as a restart can.
