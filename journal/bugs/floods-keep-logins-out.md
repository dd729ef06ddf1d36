# A flood evicted logins from its own address

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** With 2,000 connections waiting, each new one evicted the oldest from the most crowded address, even one that was proving its password.

**Cause.** All connections from one address counted alike.

**Fix.** If most of them name one user, or none yet, the oldest of those goes. This mends only a part. A flood that names a new user each time cannot be told from logins, and the JDK's HTTP server gives no way to evict a silent socket. PostgreSQL refuses all logins under a much smaller flood.

**Test.** `PreAuthConnectionsTest.testSilentFloodSparesALoginFromItsOwnAddress` failed without the fix.

**Cost.** An eviction looks at up to 2,000 entries.

**Then** the names that have never logged in from an address were made to count as one, so a flood of varied names spares the users who have. `testFloodOfVariedNamesSparesAUserWhoHasLoggedInFromThere` failed without that.
Sparing every existing user lost, since a stranger could then learn which names exist. He can now learn only which have logged in from his own address.

**Still open.** A slow first login can be evicted, which `testFloodOfVariedNamesSparesAFirstLogin` shows. Until it has proved its password, it sends just what the flood sends, so any rule that spares it spares the flood.
A random victim would do no better: the oldest already outlives 2,000 newcomers for certain. The [console](silent-sockets-block-the-console.md) and the [inner ports](strangers-use-up-a-nodes-descriptors.md) have their own pages.
