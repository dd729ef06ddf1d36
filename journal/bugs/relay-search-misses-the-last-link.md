# The search for a relay could miss a worker's last link

**How it showed.** `DeadLinksTest.aWorkerWithOneLinkLeftEachWayIsRebuiltAndTakesPartInAMove` failed once on a starved machine. The controller had logged that worker-2 "counts as absent".

**Cause.** There were two, and neither needs a starved machine. The log of that run was not kept, so they come from the code.

- A search tried three relays, drawn at random, and no others. A worker also drew itself. In that test one of four candidates works, so every fourth search failed, and now and then two orders in a row.
- The verdict outlived its reason. Only the repairer's next full look forgave a worker that had become whole, up to 2 s later. A drain in that time left the worker out, since an administrator's rebalance gives no grace.

**Fix.** A search goes on with three more relays whenever all attempts have failed, or none has answered for a second, up to nine in all. Trying every worker would make each question to a dead peer cost 400 calls.
A node is no candidate for its own calls. A rebalance first forgives the workers that now have the rows of their last failed order.

**Tests.** `PeerRoutesTest.testSearchGoesOnAfterRelaysThatFail` and `HealingTest.testRebalanceKeepsAWorkerThatHasJustFetchedWhatItFailedToBefore` failed without the fix.

**Left.** Among more than ten workers, one with a single link may need several searches.
