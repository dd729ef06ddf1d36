# A paused gateway failed its open transactions

**Found by** a fault test of an earlier release, which left the cause unknown.

**How it showed.** After a pause of 12 s, a gateway's open writers got 58000, though no worker was down.

**Cause.** Its session with the catalog expires after 10 s, and every load's lease ended with it. The lease keeps garbage collection away from the load's ids. A small load has none, and stores its lease only to be listed.

**Fix.** A lease that has given out no id is taken anew in the next session. Such a load is validated against the head alone, so it needs neither its old pin nor its lost locks. It still ends if a forced recovery may have come since it began, because it may have read lost commits.

**What stays.** A transaction that has made a part or a table is still lost. The cluster cannot tell its gateway from a dead one, and may have collected those. A longer session would only move the limit, and keep a dead gateway's pins for longer.
A fix needs the workers to confirm every part under a new lease, which was not built. Taking the old lease again is not safe: the controller may already have read a later `firstOpenId`, and ordered the parts away.
`LeaseRenewalTest.testLoadGoesOnIfNobodyHasCollectedItsPart` is expected to fail.

**Test.** `LeaseRenewalTest.testLoadThatHasSentNothingGoesOn` failed without the fix. The case is `faults/cases/paused-gateway-fails-transactions`.

**Cost.** A renewal reads one entry of the catalog.
