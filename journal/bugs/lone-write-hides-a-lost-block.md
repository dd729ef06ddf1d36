# One plain write let a lost block seem to commit

**Found by** an independent audit of the changed tests. In 999ebb67, `CursorsTest` had lost the step that shows it.

**How it showed.** An error undoes a block's writes, and the client sends `ROLLBACK` and one write without a savepoint. It then goes on as QGIS does in an open block, with `SAVEPOINT`, a write and `COMMIT`. The last two succeeded, although the first writes were gone.

**Cause.** `LostWrites` forgot the loss for good at the plain write.

**Fix.** That write only suspends the refusals. A `SAVEPOINT` outside a block renews them, and only `BEGIN` or `DISCARD ALL` forgets the loss.

**Test.** `CursorsTest.aCommitAfterTheRollbackOfAFailedReadFails` runs with and without the plain write. The first form failed without the fix.

**Cost.** Someone who types a stray `SAVEPOINT` long after a failed block gets 40000 for writes until the next `BEGIN`.
