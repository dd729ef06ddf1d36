# `settle` returned while tiles had two replicas

**Mended.** An independent test of operations saw it after a cluster had grown from two workers. Stopping one of the two then stopped all loads.

**Cause.** `settle` compared a tile's healthy replicas with those that it had, and not with those that it should have.

**Fix.** It also waits until each tile has three replicas, or as many as there are workers that are up.

**Test.** `TileHealthTest.testGrownClusterSettlesOnlyWithThreeReplicas`. Without the fix the tiles had two.

**Cost.** None was found.
