# What one gateway had learnt stopped a parallel export

**Shown by** the case `counting-at-one-gateway-stops-an-export`: `query --files` said that the plan depends on the gateway.

**Found by** an independent test of clients.

**Cause.** The export compares its readers' plans. `EXPLAIN` used the gateway's own proofs of uniqueness, which no shard uses.

**Fix.** Under `geoquilt.result_shard`, `EXPLAIN` shows the plan that the shards are cut from.

**Test.** `ParallelExportTest.whatOneGatewayHasLearntDoesNotStopAnExport` failed without the fix.

**Cost.** None.
