# No query can kill a node

**Problem.** Operators reserve what they keep, and everything else relied on catching
`OutOfMemoryError`. But the error goes to whichever thread allocates next. With 256 MiB heaps and four
copies of each query of `bench hard hostile` (bb30247), every worker had such errors in its own
threads, one stayed down, and for a time the bystander's joins failed with 58000. Later a 16 MB literal
stopped the coordinator, and large broadcasts broke the connection that all queries share. All figures
are from a shared, busy machine.

| option | |
|---|---|
| reserve every value against the query's budget | not built: nobody knows when a value dies |
| a watchdog that cancels a query when the heap is full | not built: it cannot tell whose the memory is, nor stop a call into JTS |
| **whoever makes much asks the heap first** (`Headroom`) | needs no release, and small queries never ask |

The more a computation has taken, the more it must leave free, so a bystander outlasts an attacker.
Work whose size is known beforehand is promised, so that several cannot count on the same room.

**A wrong guess.** To tell garbage from live data, the first version allocated the wanted bytes and
dropped them. With twelve copies a controller's thread still died of `OutOfMemoryError`; probably the
trial itself held the last room at that moment. Now it collects, and then tries an allocation that
must fail, which is the only way to make the JVM drop soft caches.

**Two more, found by twelve copies on a 256 MiB gateway.** Promises were recorded after the check, so
twelve unions counted on the same room, and ZooKeeper's session tracker got the error. And parsing an
`IN` list of 100,000 numbers was not counted at all, which made the catalog unreachable. The sizes
that are asked for are estimates, so other ways may remain.

**Inside JTS.** Two combs of 5,000 teeth cross 25 million times, so no limit on vertices will do. An
overlay takes a noder, and RelateNG a predicate; ours count, ask for room and pass a checkpoint
(`Crossings`, `WatchedPredicate`). A buffer takes neither, so the rim of a shape of over 200 vertices is
noded once beforehand. What that costs was not measured.

**Broadcasts.** A gateway with a large heap sent tasks of 96 MB to small workers, whose network buffers
overflowed before any of our code ran. A large request now announces its size (`LargeRequests`).

**Chains.** Four tables with dozens of partners at each link failed with 53200, since a branch kept
the lists of 65,536 rows at once and could only forget older ones. Rows whose lists do not fit now
follow their links again whenever they are found. `RandomJoinsTest` repeats each query with almost no memory.

**Seed 1085** of the random test had failed once with 53200. Alone, on the same code, it passed and
never had more than 247 MiB live. It had shared 4 GiB with four other clusters, whose every node takes
half of that for its own; that is the likely cause, and it was not reproduced.
