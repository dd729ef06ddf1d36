# Overlapping scans all missed the same rollup

**Problem.** After the dress rehearsal, the first minute of Peak still had a p99 of 17 to 25 s on a worker whose second minute had 0.15 to 0.38 s.
On 96 machines `land_use` cost 4,170 ms in the first minute and 1,600 under overload, against 260 when calm.

**Method.** One worker on one core held three shares (scale 0.0075), as a mirror does in production, and got a third of Peak's queries with a thin feed. Every query's CPU time was read from `system.queries` in the order of arrival.

**Wrong guesses.** That the time went into building derived data: all of `Amortized.pay` took 2.1 s in the first 30 s. And that the code was cold: 88% of the Java samples of the first 15 s were in C2's code.

Of 9.5 s of tasks beyond their later cost, 8.5 s were `land_use`. About 40 of them scanned every row, at 220 ms each, where the price of a rollup is 8 to 12 scans.
A task looked for rollups only at its start, and paid only as it scanned. Long tasks take turns, so forty were under way before the first had paid much, and all of those read to their end.

| option | |
|---|---|
| run long tasks one after another | A task begins as a short one, so it would have missed the rollups all the same. Not built |
| a lower price | It builds more rollups that a feed outdates within seconds. Not built |
| estimate a scan's work from a sample of its filter | Every query without a rollup would pay for the sample, and joins drop rows too. Not built |
| **ask again at each chunk, pay in advance, and let one task build** | built: `MissingRollups` and `Amortized` |

A scan that aggregated over a tenth of its first chunk pays for all its other chunks at that rate. On reaching a chunk it builds the rollup if that is paid for, or waits without a core for the task that is building it.
A scan that mostly filters never waits. It cut that excess from 8.5 to 2.6 s, and the first minute's p99 from 24.5 to 8.9 s, in one run each. The [rollups that replaced these](rollups.md) kept the single build and the waiting, and pay in advance by counting the scans under way.
The first version stopped charging after the advance, and so paid half as much as before when its first chunk was half deleted.
