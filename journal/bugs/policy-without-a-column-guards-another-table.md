# A policy that reads no column guarded another table

**Found by** a reading of the join's graph, while the guards were redesigned.

**How it showed.** Under `USING (current_user = 'warden')`, another user joined the table to her own, cast a text column to an integer, and got a hidden value in the error.

**Cause.** Such a policy folds to `false`. The graph pooled all conditions, and gave one without columns to the first table that it took.

**Fix.** A scan keeps its guards in the graph.

**Test.** The family `joins` of `TwinDatabasesTest` found it without the fix, in the relations `denied`.

**Cost.** None.
