# A transaction gave up a worker for good that had only restarted

**Mended.** An independent test of restarts found it at 7e613a31. A transaction wrote three tables and read one while a worker restarted. When the next worker restarted, the transaction failed with 58000, and blamed the first.

**Cause.** After three failed shipments, a load stops sending to a worker that still answers, as it should for a full disk. One refused round of three parts reached that limit, and nothing reset the count.

**Fix.** The count begins anew when the worker has restarted. It also does so each time the transaction replicates again, unless the disk was full: every statement would otherwise send that worker all the earlier parts in vain.

**Test.** `ReplicaTallyTest.testWorkerThatWasGivenUpIsTriedAgain`. Without the fix, no shipment began in either case.

**Cost.** A worker that answers but keeps failing gets up to three more attempts in each statement.
