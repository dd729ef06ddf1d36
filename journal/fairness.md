# No analyst can take the cluster

**Problem.** [Oldest query first](scheduling.md) gives the best p99 among like queries, and hands the cluster to whoever sends long ones. In release 0.1, twelve copies of a costly
query made a 20 ms one wait 10 to 22 s, and four analysts with Fieldwork's questions took the mix's p99 on 400 machines from 1.9 to 5.8 s.

## Workers

Round robin and least attained service were 2.4 and 7 times worse at p99 when they were [measured](scheduling.md), and plain fair queueing among 40 users is round robin. Nor does it help analysts
who share a login. So `FairQueue` keeps oldest-first among short queries, limits a user's turn there, and gives all long ones together a quarter. What is long follows the mean, since it depends on the
data. The policy reads no clock, and `FairQueueTest` simulates it. The quarter and the factor of eight were not tuned on a cluster.

The figures below are the worst waits of a 20 ms join in `bench isolation abuse`: single runs of 8 to 12 s, with six nodes on three cores of a machine at a load of 25 to 90 on 32.

## Gateways

The operating system is fair to threads, and a user may have 500. Beside 100 cross joins at the gateway the join waited 2.9 s, and with `CpuShares` 0.3 s. Its places are leases, which a thread
loses by blocking, so that no wait anywhere in the code has to announce itself.

**A wrong guess** was that `Admission` would mend the loads that fill a gateway. A burst is admitted before any of it holds memory, and with admission and turns 100 cross joins with a large broadcast still cost 8 s.
Admission bounds threads and streams, and holds back what comes later.

## Memory

| load | cause | change | before | after |
|---|---|---|--:|--:|
| 100 large broadcasts | copies of the plans were in no budget, and each thread that found the heap full forced two collections of its own | plans are reserved; one collection serves all who wait | 8 and 18 s | 1.4 s |
| 40 buffers of tangled shapes | weaving let all 40 grow side by side, where before one had run on each core | greedy calls finish in turn, and modest ones are not checked, which was a mistake | 5.6 s | 18 s |
| the same | each task took 20 MB in its first slice, before it counted as greedy, and then waited out of the guard's reach. The workers collected garbage until they were taken for dead | tasks that allocated much in their last step hold back their user's new ones; modest calls are checked again | 18 s | 7.0 s |
| the same | a call could take three quarters of the heap, and beyond two thirds every serial collection is a full one | the greediest leave three eighths; one at a time | 7.0 s | 7.4 s |
| the same | the trial allocation that drops soft caches cost one or two more full collections | greedy calls do without it, and so cannot evict others' indexes | 7.4 s | 2.5 s |

That still misses the target of 2 s. What is left is the pause of a stop-the-world collector with a heap two thirds full; a concurrent one on workers was not tried.
The price so far is that one call gets at most five eighths of the heap, less what the caches hold.

Idle cursors with broadcasts filled a gateway's budget, which would have left other users a twentieth of it. A fixed share for each user would waste memory whenever one analyst is alone, or all share a login.
So `LowMemoryKiller` takes it back on demand. The asker does not wait for the victim, which on a worker of one core could not run meanwhile: the heap beside the budget lends the difference.

Network buffers could grow as large as the heap, beside it and the buffer pool, which together is more than the machine. They now have a [share](../docs/administration.md#memory). Reaching the JVM's cap
would break a connection that all queries use, so `NetworkBuffers` sheds load well below it.

## Measured for release 0.3

`./geoquilt bench isolation abuse` times a short join beside up to 400 connections of costly queries. It waited under a second beside most kinds, but 2 to 4 s beside queries that fill a worker's heap ([runs](isolation-runs.md)).
