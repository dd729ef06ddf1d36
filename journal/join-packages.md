# The join's packages, and the probe strategy as a value

**Problem.** Every search took the whole operator, which in turn made the searches, so 30 files of
the join were one cycle. How a batch probes was decided in four methods that also did the probing.

**Decision.** `index` < `probe` < `remote` < the operator < `nearest`, `preaggregate` < `pipeline`.
A search takes a `LookupSource`: the side's indexes and the few facts that go with them.
Pre-aggregation takes only its join indexes. `ProbeStrategy.choose` returns an enum, once for each
batch, and `ProbeDispatcher` switches on it. An enum has no payload, so the choice allocates nothing.

**What stays.**
- `SpatialJoinOperator` and `LookupSourceFactory` call each other, since a side may have edges of
  its own. That is the plan's recursion; a function passed in would only hide it.
- A side is opened when it is first needed, so a task with no input never reads a broadcast side.
- `SubjoinSide` has the keys of its hash map in a bit set as well. Without it each run of matching
  pairs costs two hash lookups instead of one. An array by row would serve for both, but takes 8
  bytes for each row of a segment in every task, outside its budget. Neither was timed.
