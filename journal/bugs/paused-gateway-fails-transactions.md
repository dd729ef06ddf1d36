# A paused gateway failed its open transactions

**Found by** a fault test of an earlier release, which left the cause unknown.

**How it showed.** After a pause of 12 s, a gateway's open writers got 58000, though no worker was down.

**Cause.** Its session with the catalog expires after 10 s, and every load's lease ended with it. The lease keeps garbage collection away from the load's ids.

**Fix.** The lease of a gateway's load is now a lasting entry that names the gateway and its start. The controller deletes it (`AbandonedLoads`) when that gateway has restarted, or has lost its session and either refuses connections or has been silent for the grace period.
The commit deletes the lease in its own transaction as before, so a wrong verdict costs that load a 58000 and nothing else.
A lease that has given out no id outlives even that: it is taken anew. Both kinds end with a forced recovery, since their loads may have read lost commits.

| option | why it lost |
|---|---|
| A longer session | It keeps a dead gateway's pins, and its row in the list of members, for as long. |
| Take the old lease again | The controller may already have read a later `firstOpenId`, and ordered the parts away. |
| Do that only if a recorded mark of collection has not passed it | The mark must lag for all loads, also those that were simply aborted. A restore also relies on a missing lease being final. |
| Have the workers confirm every part under a new lease | An order to delete stays right however late it runs, so no confirmation could be trusted. |

The gateway's pins still end with its session. A transaction that then reads a snapshot which has been collected gets an error, and never fewer rows.

**Tests.** `LeaseRenewalTest.testLoadGoesOnIfNobodyHasCollectedItsPart` was the known bug's test; `AbandonedLoadsTest` has the controller's rule. The cases are `paused-gateway-fails-transactions` and `paused-gateway-loses-its-parts` in `faults/cases`.

**Cost.** The controller reads the open leases every 2 s. A load of a gateway whose machine has vanished stays `running` in `system.loads` for the grace period instead of 10 s, and no later aborted load gives its space back before that.
