# A cluster that was starting refused thousands of queries

**Found by** two runs on 96 machines, in which everything lost power under Peak. 9,649 and 9,072 queries got 53000. A review of the code had predicted it.

**Cause.** A gateway forecast a new query's wait from the pace of its queue, once the first in it had waited 10 s. It did so even if no query had got a turn, and a cold cluster's pace says nothing of its next minute.
A queued query was also refused after as little as half of its `statement_timeout`.

**Fix.** The door refuses only in an overload that has lasted. The user's queue must have stood, but for lulls of 2 s, for twice the wait that the query can bear, and for 10 s. And the pace must rest on as many turns as that user has queries running.
A query can bear its `queue_timeout`, half of its `statement_timeout`, or 80 s if it has neither. Once queued, it fails only at its own timeout, or in such an overload at half of its `statement_timeout`. The mean time of a run is no longer kept.

**Cost.** In the first 10 s of an overload, or for twice their timeout, hurried queries wait out their limit and hold their connections. Some start just before their `statement_timeout` and are cancelled with 57014.
A cluster that stays cold for over 160 s would still refuse queries that have no limit.

**A first version lost answers.** It never refused a queued query early. An independent test sent 300 clients with a `statement_timeout` of 3 s to one core, and got 29 answers in seconds 10 to 20, where release 0.5 gave 200.
Each query started just before its timeout. The door alone did not stop that, since it seldom had enough turns for a forecast. `testLastingOverloadRefusesAQueuedQueryThatCouldNotEndInTime` now holds the rule.
That alone gave 16 answers, since clients that time out together leave the queue empty for a moment. With the lulls it gave 152, against 136 for release 0.5; with 150 clients and 1 s, 60 against 63.
In the first 10 s it gave 73 and 35, against 100 and 44. Each is one run on a busy machine.

In a third run on 96 machines, with the first version, a power loss refused no query, though queries waited up to 70 s.

**Tests.** In `AdmissionTest`, `testSlowStartRefusesNobody`, `testQueueThatHasNotMovedRefusesNobody`, `testQueuedQueryIsNotRefusedBeforeItsStatementTimeout` and the two of the door in a lasting overload failed without the fix.
