# EXECUTE with an argument failed in all shards but the first

**Shown by** the case `execute-fails-in-a-shard`: the error was XX000.

**Found by** an independent test of clients.

**Cause.** The arguments are computed by a query of the session, whose one row is in the first shard.

**Fix.** That query is not divided.

**Test.** `ParallelExportTest.argumentsOfAPreparedStatementReachEveryShard` failed without the fix.

**Cost.** None.
