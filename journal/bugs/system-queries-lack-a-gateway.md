# `system.queries` lacked the queries of another gateway

**Found by** `SystemTablesTest`, which failed once on a loaded machine.

**How it showed.** A query that had ended at one gateway was not listed at another.

**Cause.** `CachedClusterDirectory` waited 200 ms for the members, and then took its last list, which starts empty. That suits the choice of workers, but a gateway that is left out is missing from the answer. The cause was found by reading, and the test below gives the same empty list.

**Fix.** The list of gateways is awaited for 2 s, like the gateways' own answers. Sessions, their limits and cancelling use the same list.

**Test.** `GatewayDirectoryTest` delays the catalog by 400 ms, and failed without the fix.

**Cost.** While the coordinators are out of reach, a read of those tables can take 2 s longer.
