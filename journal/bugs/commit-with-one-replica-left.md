# A commit was acknowledged with one replica left

**Shown by** `commit-with-one-replica-left`: two of three workers lost their disks under open transactions, and two of three commits succeeded.

**Found by** the review of 2ac506ec.

**Cause** A receipt counted until its worker restarted, however long ago it was given. Answers to requests of an earlier statement could also wait in the queue, and pass for new.

**Fix** `QuorumWriter` counts a receipt only if its worker has answered a request of the present round, and probes those that have not. A worker whose disk has failed still answers, and does not count. If the last round took over a second, the commit asks once more.

**Test** `LoadTest.receiptsCountOnlyWhileTheirWorkersAnswer`, `receiptsFromDisksThatHaveFailedDoNotCount`.

**Cost** One probe of each holder at such a commit, and whenever a transaction reads its own rows; not measured. Such a read now needs two replicas too.
