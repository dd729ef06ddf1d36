# Many small values filled a worker's heap past its guard

**Shown by** `held-values-overflow-workers`: one reader's queries, each holding 64 texts of 500 kB, made workers' own threads run out of memory, and another user's join wait up to 4.8 s.

**Found by** the review of 2ac506ec.

**Cause.** Each call of a function had a guard of its own, which looks at the heap only after some megabytes, so smaller results never added up. Service threads that died were not replaced.
And a user's turn on a worker was counted in CPU time. A query that was refused cost its thread 20 ms, and the worker half a second of collections, so some twenty of them fitted into one turn.

**Fix.** A call hands what it took to a guard of its whole computation, which looks at the heap sixteen times as often. A computation that has forced a collection gives way at once, and a step that took over 50 ms counts
with all its time. A drop of the caches that freed nothing is not repeated for 2 s. For the threads, see [FailStop](stack-overflow-breaks-gateway-for-good.md).

**Test.** `HeldValuesTest`; `FairQueueTest.aTurnCountsTheTimeForWhichATaskStoppedTheNode`.

**Cost.** A task that makes objects must leave a sixteenth of the heap free, and up to a quarter if it has made much since its last checkpoint.

**Attacked.** Someone who did not write the first fix found three faults in it, and mended them as above. The other user still waited 9.7 s, on three cores of a machine at a load of 150; it is now 0.9 s at a load of 110.
Many computations that each held less than the guard's grain still ran a heap out. And all that a task had ever made counted as held, so an ordinary one got 53200 with a fifth of the heap free.
That had forced no more collections in spilling groupings of 1 kB keys on a worker of 256 MiB. Two in turn took 39 s on 2ac506ec, 40 s with the first fix and 38 s now, with 18 forced collections each time;
three at once took 38, 43 and 44 s, with 29 to 31. Each is one run, side by side on a core of its own.
