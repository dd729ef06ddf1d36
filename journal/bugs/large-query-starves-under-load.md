# A large query starved on an overloaded machine

**Shown by** the second pass of `faults/short`. Before any fault, `spilled_places`, which takes 4.5 s alone, gave no answer in 180 s. It had 8 retries and no failed task, so they came from hedging.

**Reproduced** with three workers of one thread on two cores of a machine with a load average of 200 to 330, six clients with light queries, and a random worker stopped for 1.7 s in every 2.7.
When two clients with medium queries and a second large one joined in, the query had had 8 s of CPU after 157 s, and had not ended. The failed run recorded no CPU times, so each cause's part in it is not known.

**Causes.**

1. A worker gave a user's long queries time in inverse proportion to what they had had. Where most queries are light, a query is long after 25 ms. One that has had seconds then gets a hundredth of what each newcomer gets, out of the long queries' quarter.
2. A hedge ran until one attempt had ended. On a busy machine every worker is silent now and then, so a long task could end up on all three mirrors. A hedge's time also counts against its query in the rule above.
3. A contended region goes whole to one mirror, and a shuffle's readers were its writers. Both stages then had a third of the workers. This was found by reading.

**Fixes.**

1. `FairQueue` reserves a third of a user's long time for the query that has had most.
2. `Hedger` cancels an attempt when rivals that have reported more often cover its keys, and are at work on healthy workers. No time limit has changed.
3. All mirrors read the shuffle of a large grouping, sort or equi-join.

| measure | before | after |
|---|---|---|
| First fix alone, on a simulated core: 4 s more work for a large query, beside light ones and two loops of 200 ms | 1,062 s | 47 s |
| The same, the wait of a 200 ms query | 1.3 s | 2.0 s |
| Second fix alone, on the cluster above with stops and no other clients | 10.0, 10.9, 9.0 s | 10.1, 8.8, 10.1 s |
| All three, with stops and light clients; one noisy run each | 83 s | 62 s |

The second pass of `faults/short` was then run once, unchanged, and passed with 2,754 answers checked. The margin was small: `spilled_places` took 171 s while a build and other tests shared its four cores, then 83 to 121 s with a hung disk, and 9 s at the end.

**Wrong guesses.** The hedges were the first suspect. With only the second fix, the query starved just the same: 5 s of CPU in 153 s. No sign was found of readers that computed a shuffle again.
Waiting longer before hedging a long task was not built, since it would add to the cost of every real pause.

**Tests.** Each failed without its fix: `FairQueueTest.testNewLongQueriesDoNotStarveTheEldest`, `HedgerTest.testHedgeOfLongTaskIsCancelledWhenSilencePasses`, `HedgerTest.testSharesOfLargeWorkIgnoreContention` and `ExchangesTest.testLargeShuffleOfOneWriterIsReadByAllMirrors`.

**Cost.** Beside a runaway query, the same user's other long queries take up to half as long again.

**It failed again.** In the next run, one `spilled_places` gave no answer in 180 s while three later ones began and ended. The eldest was the query that had had most,
and with tight memory only the largest ran. So a newcomer that once got ahead could stay ahead. Now the eldest is the one that began first, and a query that is ten seconds younger cannot shut it out.
That cause was found by reading. `FairQueueTest.testLargerNewcomersDoNotShutOutTheEldest` covers it.
Sharing the third among large queries was [tried and taken back](../beside-a-runaway.md#why-the-rule-was-taken-back).

**Open.** In that run a third of one worker's time went to merging and copying layers, and an eighth to matching tombstones. Under contention a first stage still goes whole to one mirror, since its size is not known beforehand, and so do a window function's later stages.
