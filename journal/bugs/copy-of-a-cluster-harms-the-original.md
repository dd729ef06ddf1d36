# A copy of a cluster stored its loads on the original's workers

**Shown by** a stopped cluster that was copied and given other ports. The original ran again, and made four tables. Of the copy, only a coordinator and a gateway were started, and sent four loads, which failed with 58000. The original's four tables then failed for good: all their replicas had been renamed to `.stray`.

**Found by** an independent test of the operator's tools.

**Cause.** The copy's catalog had the original's workers' addresses until its own joined, and the same names, cluster id and secret. Both catalogs gave out the same part ids, and a worker takes the newcomer for the truth. A load compared the worker's incarnation only in its answer, when the part was stored. Nothing kept out a discard, a merge, a copy or a task either.

**Fix.** Every call of a node names its own incarnation, and the one that its catalog has for the peer. A worker serves it only if the second is right, or if the first was in its own catalog when it joined (`CallerFence`). The second rule is for a node that is cut off from the catalog, and has not heard of the worker's restart. The test is made before any handler runs, so it covers relays too. Only the question for digests, which workers ask each other while they upgrade and which changes nothing, is exempt.

**Test.** `CopiedClusterTest`.

**Cost.** A header on each call, and a worker reads all members when it starts; neither was measured. A call without the header is served, so a copy that runs an earlier build is not kept out.

## A copy of a running cluster

This was left open at first, and is mended by [moves and clones](../clones.md).

A copy of the catalog that was made while a worker ran knows that worker's incarnation, and is served until the worker restarts.

Only the worker's own catalog can tell such a caller from a node that has just joined, or from coordinators that have moved. Two ways of asking it were thought through, and not built: whether it lists the caller, and whether it lists the latest start of a coordinator that the caller knows. Either makes a worker that is cut off from the catalog refuse its own cluster after a restart of another node. The first also refuses a controller, which works before its coordinator has joined.

**Attacked** by an independent test, at 66c424be. 125 inserts and joins ran during a rolling upgrade from 0e6dd529, restarts of workers, one with its segments gone and one beside a paused gateway. None failed but while the only gateway was down, and no row was lost; a copy itself was not tried.

**Attacked** by an independent test, at 66c424be. Under inserts and joins, no worker refused its own cluster for more than a moment through restarts of all nodes in several orders, pauses, cuts from the catalog, cut links between nodes, a new worker, `restart` and a forced recovery. A copy of a killed cluster, with none or one of its own workers, could load nothing, and neither its `DROP TABLE` nor its rebalance harmed the original; sandboxed tasks were not reached.
