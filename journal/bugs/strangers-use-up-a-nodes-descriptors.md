# Strangers could hold any number of a node's sockets

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** A silent socket on the port between nodes stayed for 15 to 30 s, and nothing limited their number. By reading, a flood could use up the descriptors that a worker needs for its files.

**Cause.** Only the port for clients counted the connections that had not logged in.

**Fix.** At most 2,000 connections wait for their handshake, and a newcomer pushes out the oldest. The rule of the clients' port was not reused, since each of its evictions looks at all entries, and this one runs on the event loop.

**Test.** `PeerHandshakeTest.testFloodOfStrangersPushesOutOnlyItsOwnOldest` failed without the fix.

**Cost.** A member whose handshake lasts longer than 2,000 other connections take to arrive must connect again.

**Left.** The coordinators' ports are ZooKeeper's. Its limit for each address is off, since all nodes of a cluster on one machine share an address.
