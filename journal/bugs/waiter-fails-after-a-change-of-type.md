# RETURNING failed after a wait for a change of type

**Found by** the random schedules that are compared with PostgreSQL.

**How it showed.** An `UPDATE ... RETURNING n` waited for `ALTER TABLE ... ALTER n TYPE bigint`, and then got 0A000.

**Cause.** Its result was described before the wait, with the old type. PostgreSQL waits when it parses.

**Fix.** The description of a change with `RETURNING` waits for the table, if the gateway has been told that somebody wants it alone. It keeps no lock, because no right has been checked yet.
So a second change of type that gets in between still gives 0A000. `LockWaitsTest.testWaiterReturnsAColumnWhoseTypeIsChangedAgain` is expected to fail, as `waiter-fails-after-two-changes-of-type`. To keep the lock, a description would first have to check the right to write, which was not built.

**Test.** `LockWaitsTest.testWaiterReturnsAColumnWhoseTypeHasChanged` failed without the fix.

**Cost.** Such a description looks its table up once more.
