# A REVOKE spared a recursion

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** A long walk went on after `REVOKE SELECT`, and gave its answer.

**Cause.** Only a running query watched the grants. After 32 steps a walk goes on at the gateway, and starts none.

**Fix.** `PlanningWatch` watches a statement from the first query that its planning runs until it ends, whatever computes meanwhile.

**Test.** `OneDoorTest.testRevokeStopsARecursionAtTheGateway` failed without the fix.

**Cost.** One small read of the catalog a second while such a statement runs.
