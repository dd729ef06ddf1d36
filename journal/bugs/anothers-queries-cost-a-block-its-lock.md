# A recursion's memory counted against nobody

**Found by** an independent review of the design.

**How it showed.** A user with a ceiling of 16 MB sent 24 recursive queries to a gateway with 2 GiB. They filled its heap, the forced collections took up to 2.1 s, and another user's open block lost its row lock.

**Cause.** `RecursiveQuery` measured its rows against a private 16 MiB, and kept a set of boxed keys that it did not measure at all. `ResidentStep` had another private 16 MiB. None of the three belonged to the user.

**Fix.** Planning can hold rows only inside `NameEnvironment.withMemory`, which gives it a budget like that of a query. That budget counts against the user's ceiling, and another user can preempt it.
The set is now the hash table of a grouping (`SeenRows`), which knows its size. A resident step takes memory only while there is some to spare, and otherwise leaves each step to a query.

**Cost.** A recursion that exceeds its user's `geoquilt.memory_limit` now gets 53200, as the manual always said.

**Test.** `RecursiveWalkTest.testRecursionIsChargedToItsUser` failed without the fix, and the finder's case holds.

**What is left.** A gateway that is silent for 1.2 s for any other reason still loses the locks that others wait for.
