# The shards of a result were promised only for equal plans

**Shown by** no run. The manual warned of it.

**Found by** the list of known faults, since the manual admitted it.

**Cause.** The optimiser is a pure function of the logical plan, the snapshot and `geoquilt.gather_rows`. The sessions share the snapshot and the time. That leaves the setting, and recursive queries with volatile functions, which run while a plan is made.

**Fix.** Shards are planned with the usual limits, whatever the session has set. A plan that chance has shaped is not divided.

**Test.** `ParallelExportTest.shardsFitTogetherWhateverTheirSessionsHaveSet` gives five joins different settings in each shard. It passed without the change too, since the setting so far decides only about groupings, which are not divided. A trial with a random recursion did not fail either. So this closes a way, and mends no failure that was seen.

**Cost.** None.
