# Copies of one giant were each searched for

**Found by** [an independent test of the fast paths](../attack-on-fast-paths.md). Its query was not kept, and three tries did not reproduce it.

**Shown by** 360,000 groups, each with `any_value` of one polygon of 3,041 vertices, which then probe in an `EXISTS`. Four workers with 400 MiB gave 53200, in `Fragmenter.cut` as at first. With 12,000 or 76,000 groups it took 2 s.

**Cause.** A probe searches once for all rows that share a shape, and knew those by identity. A large shuffle comes in many small batches, and each brings its own copy.

**Fix.** `ProbeSubsets.firstAlike` compares giants by value.

**Test.** `RepeatedGiantsTest.testCopiesFromAShuffleAreSearchedForOnce` failed without the fix, with 174 searches for four shapes.

**Cost.** Each computed giant is encoded once more for each batch of probes.
