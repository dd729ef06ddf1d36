# Removing drained workers broke open transactions

**Shown by** `removed-workers-take-open-transactions`: after three workers were drained and stopped, an old snapshot and an open write both got 58000.

**Found by** the review of 2ac506ec.

**Cause.** A move copied only the parts of the latest version. Those that only a pinned snapshot has, and those not yet committed, stayed on the old workers.

**Fix.** `Handover`: a move also copies such parts, at the keys of the workers that leave, and a drain returns only when two of the new replicas have them. Queries already looked there.
A commit whose own replicas were drained asks the other workers for its rows. Letting the drain wait lost: one idle transaction would hold it up for ever.

**Test.** `ChangingWorkersTest.openTransactionsOutliveAllTheWorkersThatTheyBeganWith`.

**Cost.** A drain copies more while transactions are open, and every move reads the pinned versions; not measured.

**Attacked.** Someone who did not write the fix kept a snapshot of a truncated table and an open write through a drain that gave way to a repair, and then killed the drained worker and another: both read their rows, and the write committed.
