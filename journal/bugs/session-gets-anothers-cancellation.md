# A session gets another's cancellation

**Seen.** In `faults/check` with seed 9305, an administrator's running join failed with 28000, "user "user_43" was dropped, locked out or given a new password".
That user's own statement had got the error 13 ms earlier, at the same gateway. Two queries failed so with seed 9304. An earlier run, with seed 9207, had given a connected client 57014, "connection to client lost".

**Cause.** The first session to notice that the users have changed runs the listeners of all sessions, on its own thread and so under its own checkpoint.
Each listener checks its statement's rights again, and `StatementRights.checkAgain` has woven polls. If the caller has been cancelled, as the listener of a dropped user has just done,
a poll throws that error. The other session's listener takes it for a lost right. A poll fires only on a thread that is overdue, so this needs a busy gateway.
The cause was found by reading the code and the bytecode. Dropping 25 users beside 200 open cursors did not reproduce the race.

**Wrong guess.** The 57014 had been blamed on shared snapshot pins and sequence draws, which were guarded then. It may have had this cause instead.

**Fix.** `UserStore` runs its listeners under an empty checkpoint. `UserStoreTest.testListenersRunOutsideTheCallersCheckpoint` fails without that.

**Proof.** `ForeignCancellationTest` forces the race. A cancelled thread notices a change of the users, and slow listeners make it overdue. Without the fix, a bystander's next `FETCH` got that thread's 28000, with the other user's name.
