# Full workers held each other up

**Shown by** No case. With `FairQueue`'s limits lowered from 4,096 and 256 tasks to 16 and 4, 80 joins and groupings were sent at once to seven workers. In two runs 62 and 71 of them met a timeout of 60 s.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** [Busy workers are waited for](busy-workers-counted-as-failed.md). But workers that are full of tasks that wait for their peers refused the very tasks that those waited for. Also, one replica's earlier 58000 or 53100 failed the query as soon as the others were busy.

**Fix.** A full worker still takes 256 tasks of each depth. The deepest wait for none, so they end, and then those above them. An earlier failure counts only when no replica was merely busy. The same 80 queries, asked of warm workers, were then answered in 24 s; before, warm workers answered 9.

**Test.** `FairQueueTest.aFullWorkerTakesABoundedNumberOfTheTasksThatOthersWaitFor`, `DispatchTest.busyReplicasAreWaitedForThoughAnotherHasFailed`.

**Cost.** Up to 256 more threads on a worker for each level of nesting.
