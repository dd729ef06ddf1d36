# An update of busy rows never ended

**Found by** an independent test of transactions.

**How it showed.** Six clients kept updating one of two rows each. An `UPDATE` of the whole table waited for as long as they went on.

**Cause.** A request was granted only when all its rows were free at one moment, and later requests passed it.

**Fix.** [The new locks](../lock-queues.md) serve requests in order, and a waiter keeps its place when its row gets a new id.

**Test.** `LockWaitsTest.testLaterWriterDoesNotPassOneThatWantsManyRows`, which failed without the fix.

**Cost.** A writer may wait for a row that is free, because an earlier request wants it.
