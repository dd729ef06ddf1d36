# A bulk load was published while workers still merged it

**How it showed.** On 400 workers, Peak began 79 s after the bulk load, and answered almost no wide query for minutes. Two workers in five were full, and the others idle.
On 96 workers the first 110 s had missed by far. In both runs, "merging and publishing" took 62 to 64 s.

**The cause.** `system.append` waited a minute at most for the merges of the staging table. A worker of one core needs about that for its 30 million rows, and a slow one twice as long. Then three things added up:

1. The published rows belong to another table, so the worker began the same merge again, while the first went on. One worker logged two merges of 925 MiB that took 128 and 78 s.
2. Queries read over a hundred unmerged segments, and built join indexes for each. That was 85% of one profile.
3. A merge rests for two thirds of the time while queries wait, so the state kept itself up.

We had blamed missing rims and rollups for the first minute, and had [mended those](../first-seconds.md). Six workers with small shares merge within the minute, so no trial on one machine showed this.

**The fix.** The limit is a minute and 30 µs for each row of a worker's share, which is six minutes in production. The wait still ends as soon as all live workers have merged.
A merge that outlasts even that is still made twice.

**The test.** `ControlClientTest` only holds the limit. The fix was made after the run on 400 workers, and no bulk load on many machines has tried it.
