# Many small values filled a worker's heap past its guard

**Shown by** `held-values-overflow-workers`: one reader's queries, each holding 64 texts of 500 kB, made workers' own threads run out of memory, and another user's join wait up to 4.8 s.

**Cause.** Each call of a function had a guard of its own, which looks at the heap only after some megabytes, so smaller results never added up. Service threads that died were not replaced.

**Fix.** A call hands what it took to a guard of its whole computation. For the threads, see [FailStop](stack-overflow-breaks-gateway-for-good.md).

**Test.** `HeldValuesTest`.

**Cost.** A task that has made many objects, even short-lived ones, must leave as much of the heap free as a greedy call does.

**What remains.** The case, run again on a machine that was overloaded, saw no `OutOfMemoryError` but still fails: the other user waited 3.0 s, and its limit is 2 s.
