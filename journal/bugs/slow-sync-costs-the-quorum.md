# A slow sync cost a commit its connection

**Shown by** `EmbeddedZooKeeperTest.testSlowSyncCostsNoElection`, which stalls all three logs for 2.3 s. The commit got no confirmation.

**Cause.** ZooKeeper's `syncLimit` had been lowered from 4 s to 1.5 s, so that a paused leader would be replaced sooner. The same setting limits how long a leader waits for a follower to sync a proposal.

**Fix.** It is 4 s again. `ServerWatchdog` stays, and the test runs with it: a server whose disk is slow still answers its knock.

**Cost.** A paused leader should cost 2.5 s more than the 2.5 to 4.2 s that were measured with the lower limit. That was not measured again.

**Wrong guess.** The search began with `LargeLayoutTest`, which lost its connection during a commit on an overloaded machine. But it has one server, so neither the limit nor the watchdog applies.
`WrappingTreeTest` had loaded ZooKeeper's classes in the same JVM before `jute.maxbuffer` was set, so the server refused the large request. That test and `BoundedDatabaseTest` now set it first, as a node does.
