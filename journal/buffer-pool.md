# A buffer pool, for data larger than memory

**Problem.** Segments were mapped. With three times as much data as memory, the mix fell to 0.12 queries
a second, and the worst took 417 s. And a block was checked once and then trusted for 10 s, although the
kernel might evict it meanwhile and read other bytes back.

Unless it says *quiet*, a figure is one run on a machine with a load average of 80 to 500, so trust its
bytes more than its seconds. The set-up is one worker with 4 threads, 1.9 GiB of segments (scale 0.014),
384 MiB of heap, and 620 MiB in all. The disk reads 1.1 to 1.6 GB/s, and its `read_ahead_kb` is 8 MiB.

## The cause

MiB read from disk by one query alone, on its second run. Those that it needs are a few columns of 56 million rows, of
about 110 MiB for each narrow one and 850 for the coordinates.

| | mapped (a4992f5) | its major faults | pool (c365b55) | and indexes on disk (3d4df56) |
|---|--:|--:|--:|--:|
| viewport | 171 | 24 | 16 | 26 |
| species_records | 2,380 | 268 | 83 | 73 |
| burned_reserves | 2,828 | 169 | 664 | 288 |
| recolonisation | 4,760 | 405 | 274 | 354 |
| land_use | 786 | 51 | 273 | 251 |
| unprotected | 5,151 | 403 | 1,611 | 1,735 |
| 40 analysts: queries a second; worst, s | not done in 150 s | 19,157 | 1.09; 52 | 2.16; 30 |

1. **Every fault read megabytes.** That mix read 141 GiB, 7.5 MiB a fault, into a cache of about 120 MiB, so
   each fault evicted what the others were about to use. One query read more than all the data. A binary
   search was the worst case: 28% of the running tasks' wall time went on finding a scan's ranges again,
   only to report its progress. That is now done once.
2. **The join indexes did not fit** in their fifth of the heap. Once the pool was in, half of the time spent
   waiting for the disk was for coordinates that an index would have made needless.
3. **Long tasks starved.** After 2 s of CPU, a task went to the back of the queue for every further 250 ms, and
   here a round of the queue takes 10 s. This showed only in a mix of minutes.

**Wrong guesses.** The main suspect, checking all marked blocks again after any disk read, was 3% of the
wall time in that mix. The merge was not needed for the collapse either: these runs began after it.

## Options

| | serves a block that went bad | |
|---|---|---|
| map, and check on first touch (last in 27c8fa8) | for up to 10 s | collapses |
| the same with `madvise` (fd8b917, 7edc8da) | for up to 10 s | [a third of the bytes, and no quicker](segment-files.md#larger-than-memory) |
| blocks as arrays on the heap | never | not built: they would compete with queries for 1 GiB, and churn the old generation |
| frames that readers pin | never | not built: two atomic writes for every value read, and a waiting task holds memory |
| **frames outside the heap, read optimistically** | never | |

A block is copied into a frame, and the copy is checked, so nothing that happens to the file afterwards
matters. A reader reads first and then asks whether the frame was evicted meanwhile (`Page`). That
replaced the marks, their lapse, the count of disk reads, and the confirmation at the end of every task.
Memory that goes bad is still not noticed, and a gateway still maps the temporary runs of a load.

Quiet, by turns, three runs each; the mix beyond memory lasted 20 s, straight after the load:

| | mapped, 27c8fa8 | pool and indexes on disk, 8f8bf00 |
|---|---|---|
| beyond memory: queries a second | 0.25, 0.35, 0.46 | **3.94, 3.73, 2.35** |
| its worst query, s | 182, 167, 112 | **29, 28, 37** |
| its `viewport` median, s | 24.9, 3.2, 3.4 | 0.57, 0.47, 0.51 |
| read during it and its check, GiB | 265, 242, 179 | 29, 24, 27 |
| in memory, 0.0025 on 8 workers: all nodes' CPU a query after 40 s, ms | 51.0, 43.4, 47.9 | 39.2, 43.5, 51.2 |
| the same after 60 s | 38.5, 37.4, 41.2 | 33.8, 43.9, 39.9 |
| warm `land_use` on one core, ms | 53.5, 48.5, 50.7 | 51.6, 40.4, 43.8 |

So the main job costs the same, within a noise of 15%: the look at the page is paid for by no longer checking
every block every 10 s. The price is memory. What is in use is held twice, in the pool and in the kernel's cache,
and the pool does not shrink. It is filled on demand, so a worker without data pays nothing.

## Who reads ahead

The pool reads 64 KiB at a time, and the kernel still reads ahead of that: 2.3 times the bytes asked for, in
one mix. Three other ways were switched in and out of one warm worker, by a patch that was not kept. Two rounds:

| | MiB a query | queries a second | `unprotected` alone, s |
|---|---|---|---|
| **the kernel** | 154, 116 | 3.6, 4.7 | 1.9 |
| we advise it, 512 KiB at a time | 103, 80 | 3.1, 4.4 | 3.1 |
| the same, 2 MiB | 159, 142 | 2.9, 3.5 | |
| `O_DIRECT`, and nobody reads ahead | 56, 45 | 5.5, 5.4 | 4.9 |

`O_DIRECT` wins under pressure, but loses alone, and would send every first query after a load to the disk. It
needs a read-ahead of our own and a rule for when to use it, and is the next thing to try. Scans are not shared
either, beyond what the pool still holds.

## Long tasks

A long task's quantum is now a quarter of its last round, between 250 ms and 2 s (b547b71). Quiet, at scale
0.035 in 1,500 MiB, for 150 s, one run each: the worst query fell from 161 to 76 s, and the median rose from
11 to 16 s, at 2.2 and 2.4 queries a second.

## Damage under load

Four workers with pools of 8 MiB answered 20 analysts for 100 s (8f8bf00). Twice, a byte was changed in nearly
every block of one worker's largest segment, through pages that were already dirty, so that the file's status did not
change. Each time it was set aside within a second, and later copied back. None of 4,612 queries failed, and all 400 samples
and the audit were right.
