# An emptied catalog gave a load an internal error

**Shown by** the episode `catalog_goes_back` of `faults/check`, once, with seed 8111 on starved cores. All coordinators returned with empty disks under a running gateway.
Before that stopped, a load in flight got XX000, and two statements 28000, as if their user had been dropped. Found by an independent test of the promises.

**Cause** `QuorumWriter` took for granted that a worker which reports is a member. And, by reading, `UserStore` copied the users of whatever catalog answered.

**Fix** The load fails with 58000. A node keeps its copy of the users while the catalog's version is below one that it has seen.

**Test** `QuorumWriterTest` and `UserStoreTest`. The run itself, which showed it only by chance, was not repeated.

**Cost** One more read of the catalog whenever the users change; not measured.

**Attacked** by an independent test, at 5926286a. Older and emptied coordinators under running gateways gave only 58000 or a lost connection, and after a forced recovery loads and changes of users worked, but no run is known to have reached the moment that the fix guards.
