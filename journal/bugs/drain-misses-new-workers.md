# A drain did not count the workers that had just started

**Found by** a failure of `RandomVersionsTest` on a busy machine, which showed once.

**How it showed.** Four workers were added to three, and a drain right afterwards was refused, because it "would leave 2 workers".

**Cause.** A gateway keeps its list of members until the catalog reports a change, and that report can come after the new worker serves. `ControlClient.drain` refused on that list. We inferred this from the code, and did not repeat the failure on a cluster.

**Fix.** A drain reads the members again first.

**Cost.** One read of all members for each drain.

**Test.** `ControlClientTest.testDrainCountsWorkersWhoseArrivalWasNotYetReported` failed without the fix.
