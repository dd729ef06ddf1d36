# Many small values filled a worker's heap past its guard

**Shown by** `held-values-overflow-workers`: one reader's queries, each holding 64 texts of 500 kB, made workers' own threads run out of memory, and another user's join wait up to 4.8 s.

**Cause.** Each call of a function had a guard of its own, which looks at the heap only after some megabytes, so smaller results never added up. Service threads that died were not replaced.
And a user's turn on a worker was counted in CPU time. A query that was refused cost its thread 20 ms, and the worker half a second of collections, so some twenty of them fitted into one turn.

**Fix.** A call hands what it took to a guard of its whole computation, which looks at the heap sixteen times as often. A computation that has forced a collection gives way at once, and a step that took over 50 ms counts
with all its time. A drop of the caches that freed nothing is not repeated for 2 s. For the threads, see [FailStop](stack-overflow-breaks-gateway-for-good.md).

**Test.** `HeldValuesTest`; `FairQueueTest.aTurnCountsTheTimeForWhichATaskStoppedTheNode`.

**Cost.** A task that makes objects must leave a sixteenth of the heap free, and up to a quarter if it has made much since its last checkpoint.

**Attacked.** Someone who did not write the first fix found three faults in it, and mended them as above. The other user still waited 9.7 s, on three cores of a machine at a load of 150; it is now 0.9 s at a load of 110.
Many computations that each held less than the guard's grain still ran a heap out. And all that a task had ever made counted as held, so an ordinary one got 53200 with a fifth of the heap free.
That had not made a spilling grouping of 720,000 keys of 1 kB slower, on workers of 256 MiB: 12 to 21 s with 15 forced collections in three runs, against 24 to 29 s and 33 on 2ac506ec, both on a busy machine.
A third ran five groupings, sorts and joins over 200 MB of texts on workers of 192 MiB, alone and at once: none got 53200, and no heap ran out.
