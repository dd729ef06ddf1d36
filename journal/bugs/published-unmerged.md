# A bulk load was published while workers still merged it

**How it showed.** On 400 workers, Peak began 79 s after the bulk load, and answered almost no wide query for minutes. Two workers in five were full, and the others idle.
On 96 workers the first 110 s had missed by far. In both runs, "merging and publishing" took 62 to 64 s.

**The cause.** `system.append` waited a minute at most for the merges of the staging table. A worker of one core needs about that for its 30 million rows, and a slow one twice as long. Then three things added up:

1. The published rows belong to another table, so the worker began the same merge again, while the first went on. One worker logged two merges of 925 MiB that took 128 and 78 s.
2. Queries read over a hundred unmerged segments, and built join indexes for each. That was 85% of one profile.
3. A merge rests for two thirds of the time while queries wait, so the state kept itself up.

We had blamed missing rims and rollups for the first minute, and had [mended those](../first-seconds.md). Six workers with small shares merge within the minute, so no trial on one machine showed this.

**The first fix** was a limit of a minute and 30 µs for each row of a worker's share. In a second load on the same 400 machines, the wait took 259 s, and the collapse did not recur. But a merge that outlasted even that was still made twice.

**The fix.** The wait [follows the merges' progress](../settled-loads.md), a table gets the segment of a merge that began before the append, and a merge of many large segments does not give way.

**The tests** are `AppendDuringMergeTest`, `LoadSettlingTest` and `ProgressWatchTest`. The first was seen to fail with the exchange of pieces and the overdue merges switched off, and again without the guard against a second merge.
