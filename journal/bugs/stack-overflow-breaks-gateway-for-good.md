# A stack overflow could poison a gateway for good

**Shown by** `stack-overflow-breaks-gateway-for-good`: after a statement in 3,000 nested `system.define`, everybody's `DELETE` dropped its connection.

**Found by** the review of 2ac506ec.

**Cause.** The JVM remembers a failed initialisation of a class or a call site. Three recursions had no bound: `system.define` parsed its text with a fresh depth, views each had their own, and a pattern recursed for each column of an index.

**Fix.** `system.define` cannot be nested, the levels of nested views add up to a limit, the pattern is possessive, and a session's thread has a stack of 8 MiB. Beneath that, `FailStop` ends a node that meets a `LinkageError`, or loses an event loop, a ZooKeeper client's thread or a service thread; those of our own are run again after a full heap.

**Test.** `HostileSqlTest.whatIsHugeOrDeepIsRefused` and `theLevelsOfNestedViewsAddUp`; `FailStopTest`.

**Cost.** Views whose levels add up to over 1,000 get 54001. A node that would have lingered half alive now exits, and needs `up` or systemd to start it.

**Attacked.** Someone who did not write the fix found [one more recursion without a bound](chained-expressions-overflow-a-worker.md), which is mended. No node was made to stop. Collections that a query builds and does not store have no bound on their depth; 5,400 levels overflowed nothing.
Another took a class out of a gateway's jar and one out of a worker's: each node stopped at its first use.
