# A gateway without the catalog went on serving a dropped user

**Found by** an independent test of the operator's tools, as two cases.

**How it showed.** A gateway lost its link to the coordinators, and a user was dropped through another one. Twenty seconds later, a reader's running `COPY` still delivered all of its 400,000 rows.
A dropped administrator with an open transaction read the SQL that others had since sent to healthy gateways, and ended their sessions.

**Cause.** Running work was stopped only by the news of a change, and no news was taken for no change. New statements were safe, since they pin a snapshot, but seeing and stopping sessions takes none.

**Fix.** A gateway's copy of the users now has a lease, which each answer of the catalog renews.

- Once the copy is 2 s old, a query's next rows first take a pin. So they wait as a new query would, go on if the link heals, and otherwise end with 58000.
- Once it is 8 s old, the gateway takes nobody for an administrator.

Failing every running query when the lease ends was simpler. But an election, or a pause of the gateway, would then fail long exports that lose nothing by waiting.

**Cost.** While no coordinator answers, running queries deliver no rows, and after 8 s an administrator can no longer see or stop the sessions of others.

**Test.** `RightsAcrossCutsTest` has both scenes, which failed without the fix, and a query that outlasts a cut.

## The fix's own bug

An independent test paused the coordinator for 10 s. An administrator's statement that had waited through that was answered as an ordinary user's, so `system.definitions` had no users, without an error.
The lease counted from when a read had begun, and a pin did not renew it. Now every answer of the catalog does, from when it arrives. `UserStoreTest.testPinRenewsTheLeaseOfTheUsers` failed without that.
