# Running nodes missed that the catalog went back

**Found by** an independent test of storage.

**How it showed.** All coordinators came back on old disks while the workers and gateways ran on. No node stopped or said why, and clients heard only that the catalog cannot be reached.

**Cause.** ZooKeeper's servers hang up on a session that has seen a later transaction than they have. Its client counts each such connection as a sign of life, so the session never expired, and the node never read the catalog's lineage.

**Fix.** After each 15 s without a server, `RefusedSessionCheck` connects with a second session. If that commits at a lower transaction than the first has seen, the first is ended. The node then joins again, reads the lineage, and stops with the remedy.
Simply renewing the session after some time lost, because every long outage would then end the open loads and pins that outlive it today.

**Test.** `OldCatalogTest.testConnectedNodeGetsToReadTheOldCatalog`. Without the fix it never connected again.

**Cost.** In an outage, each node makes one more attempt to connect every 15 s.
