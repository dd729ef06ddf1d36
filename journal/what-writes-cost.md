# What small writes cost, and what they wait for

The rig is that of [workers without full collections](workers-without-full-collections.md): one core, 30 million sightings, 60 queries, 100 thin loads and 7 corrections a second. The figures are from one profile of two minutes, after three minutes of that traffic.

## A worker's CPU

On 96 workers, corrections had taken 10% of every worker's CPU, and we had blamed merges for rebuilding the `KeyIndex`. But building it took up to four times as long as writing all merged segments.
The cache of derived data was full, and its policy admits no new large value in place of an old one. So an index was built, dropped, and built again at twice the price, with scans in between. That cache now admits what scans have paid for.
The rig has no moves, and did not show the fault before either, so only many machines can confirm this.

| work | % of the worker's CPU, which used 48% of its core | for each |
|---|--:|--:|
| corrections' operators | 0.9 | 0.6 ms |
| building key indexes | 0.01 | |
| an epoch's append, sync and probe | 3.0 | 0.8 ms |
| merging epochs in memory | 4.8 | 1.3 ms |
| merges on disk, checkpoints and listings, late loads included | 4.2 | |

**What stands in the way.** A correction costs 0.6 ms and its task's messages, where the limit is microseconds. In an earlier profile the search itself was a tenth of that. The rest builds the table's view and its deleted rows at a new version, which the next query would otherwise do.
A call that only asks "do you have this id?" would avoid it, but is a second way to read a table, for 0.4% of a core. It was not built.
An epoch has no single dear step: its sync took 0.5% in that profile, and over half of the merging in memory carries join indexes over. Fewer epochs would save all of it, and make every load wait longer.

## Loads beside too many queries

With 300 queries a second offered, of which the worker answered 228, an epoch took 1.2 ms inside it at the median and 11 at the p99. So a load does not wait for a full worker.

It did wait at the gateway. When the machine was starved for three seconds, the slowest 1% of loads spent 0.5 s of their 0.8 in the step `processor`.
`CpuShares` bounds the threads of one *user*, and puts statements that are half done before new ones. The benchmark's feed and analysts are one user, as an application's often are.
A session that has changed rows since its last query now draws on separate places. A user who does both so has at most two shares. That was not timed again.
