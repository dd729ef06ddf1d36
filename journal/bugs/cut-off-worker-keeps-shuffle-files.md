# A worker that had been cut off kept the files of ended queries

**Found by** the independent check of the promises, with seed 9405, 420 s of faults and a day of history. Three minutes after all tables had been dropped and history forgotten, every segment was gone.
But one worker still held ten scratch files, which it had written just before it was isolated.

**Cause.** The gateway told a worker only once that a query had ended. If that call was lost, the shuffle files stayed until they had been idle for five minutes. This was read from the code and the files' times.

**Fix.** `ReleaseNotices` sends the missed notices again, until they arrive or those five minutes are over. The files of a gateway that has died still wait that long.

**Test.** `ReleaseNoticesTest` failed with the resending taken out. The run that showed the bug has not been repeated with the fix.

**Cost.** A gateway calls a worker that is away once a second, for up to five minutes after the last query that concerned it.

Workers now [ask the gateway instead](dead-gateway-leaves-shuffle-files.md).
