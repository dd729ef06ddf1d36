# Admission refused queries that could have been answered in time

**Found by** [an independent test](../attack-on-boxes-and-pruning.md#admission), with a stopped clock.

**Causes.** The forecast took the queue's pace from a time in which few queries or none had got a turn, though all that ran might end at once.
And the open places and the usual time of a run were kept for all users together, so one user's timeouts closed the places of the others.

**Fix.** All that the queue learns belongs to one user, and is forgotten when that user has no query left. The 64 places are shared, and long waits on the workers lower only that user's part of them.
A query's own limits refuse it at the door only if the pace rests on as many turns as its user has queries running. Otherwise release 0.4's rule of 80 s holds.

**Tests.** `AdmissionTest.testShortQueueBehindManyRunningQueriesRefusesNobody` and `testOneUsersTimeoutsCloseNoPlacesOfAnother` failed without the fix.

**Cost.** Eight users or more can keep all 64 places open on an overloaded cluster. For a single user the places close as before.

**What remains.** A queued query with a `statement_timeout` still leaves with 53000 once less of it is left than its user's queries usually run for, though never before half of it.
An unusually quick one could then have been answered. Without that rule, a long queue starts every query just before its timeout, and answers none.

**Under overload,** two clusters of one worker ran side by side, with 300 queries offered a second and a `queue_timeout` of 1 s. In three runs of 15 s, the old build answered 263, 290 and 271 a second, and the new one 277, 294 and 211.
The windows' p99 was 0.8, 0.6 and 2.1 s against 1.8, 0.2 and 2.8. The machine's load was about 300, so this shows only that both still shed wide queries, and leave none unanswered.
