# An outage of the catalog aborted open loads

**Shown by** `catalog-outage-ends-every-session`: the only coordinator was down for 16 s, and a transaction that had loaded rows before got 58000 at its `COMMIT`.

**Cause.** The client of ZooKeeper 3.9.6 ends its own session after four thirds of the timeout without a server, which is 13.3 s. Servers that were down keep the session, and give it a whole timeout when they return. Leases and pins end with the session.

**Fix.** `ZooKeeperHandle` sets the client's private `expirationTimeout` to its greatest value after each connection, so only the servers and `RefusedSessionCheck` end a session. A release of ZooKeeper without that field fails at the start of every node.
Resuming the session in a new client, by its id and password, uses only the public interface, but lost. The new client forgets the last transaction that was seen, so servers on old disks would take it.

Two things had relied on the end of the session, because an operator always takes longer than 13 s:

- An open load must not outlive a forced recovery, since it may have read lost commits. The recovery now deletes all stored leases in its own transaction, and a node closes its deferred ones when it learns of the recovery.
- A node verified the catalog's lineage when it got a new session. `Membership` now also does so after an outage, every 500 ms, for as long as the outage took and for 5 s at most.

**What stays.**

- A statement that is sent during the outage still fails with 58000 after 20 s, or after 1 s once the node has been without a server for 20 s. That aborts its transaction. Only transactions that are idle meanwhile outlive a long outage.
- A gateway that is cut off alone loses its session after 10 s, as before.
- The servers serve for about a second before the forced coordinator records the recovery. A load that committed in that moment was stored, although it might have read lost commits; the last section mends that. In release 0.4 a small load had the same window, and by the code a large one had the 10 s for which the servers kept its abandoned session. To close it, the forced coordinator must record the recovery before any server takes clients.

**Tests.** `HalfAliveGatewayTest.testOutageOfTheCatalogCostsNoOpenLoad` and `testForcedRecoveryEndsAnOpenLoad`.

**Cost.** After each lost connection, every node reads the lineage up to ten times.

## The second before a forced recovery

A gateway that had read lost commits already refused a head with a lower number. Two ways round that remained, and both were found by reading.

- Other gateways could commit until the head had passed the lost version's number. The first gateway then read on, and committed its open load. `ForkGuard` now compares the newest version that a node knows with the stored one of that number, once for each session and each term of ZooKeeper's leader. The node gets 58000 until it has learned of the recovery, which ends its open loads.
- A committer that had not seen the lost commits admitted a small load whose sender had. It now refuses a load that has seen a later version than the head.

`ForkGuardTest` fails without the first, and `OtherHistoriesTest` covers the second. Neither case was provoked on real processes.
A small load that outlived the outage at the committer was [mended later](load-outlives-a-forced-recovery.md).
