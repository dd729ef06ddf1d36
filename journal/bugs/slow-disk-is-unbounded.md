# A disk that was slow, but answered, held a query up without a bound

**Found by** the [trials of sick workers](../sick-workers.md).

**Shown by** a grouping through a shuffle, while each read and write of one of three disks took 0.7 s. It gave no answer in four minutes.

**Cause.** A disk counted as stalled only if one operation took 1.5 s. A lagging worker's tasks are hedged, but its shuffle files are made again only once it is suspect.

**Fix.** `TransferPace` notices a disk that is busy for 3 s and completes under 16 transfers a second. Its worker then tells callers for 10 s that it is degraded, as for a stall. It stays `up`, and its own tasks go on, so a cluster whose disks are all slow still answers.

**Test.** `SickWorkerTest.testSlowDiskIsNotWaitedFor` did not end without the fix.

**Left.** A disk above that pace, which is at most 2 MiB a second, is still left to steering.
