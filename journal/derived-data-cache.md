# One cache of derived data

The budget has since [grown to three eighths of the heap](worker-under-peak.md#what-was-wrong-under-peak). The limits of the indexes are as below. Rollups, postings and key indexes now have [a tier under LRU](aged-workers.md#the-other-changes). [Later](a-worker-that-does-not-age.md), small values got a tier too, and idle indexes began to give way to values in use.

**Problem.** What a worker derives from segments lay in seven static caches with four rules. Prepared shapes and whole
giants were held softly, without a limit. Bitmaps of deleted rows were kept for good, and those of absent rows four to a segment.
Join indexes had a fifth of the heap, but their summaries were let in regardless. Nothing could say what all of it took.

**Options.**

| | |
|---|---|
| Every block of a join index in Caffeine | not built: such lookups were once [23% of a query](join-index.md) |
| Each whole join index as one entry of Caffeine | not built: W-TinyLFU counts lookups, and an index has one a task where a shape has thousands. Nor can it be asked for room before a block is built |
| Everything under the indexes' rule, that only the idle go | not built: building an index prepares every shape once, and those would keep the index itself off the heap |
| **Two policies under one budget** (`DerivedDataCache`) | |

The budget is a quarter of the heap, and the cache comes with the node's `MemoryBudget`. Indexes are charged first, and what
they leave is Caffeine's limit, for prepared shapes, whole giants and bitmaps. Those are still held softly, since `HeapGuard`
[counts on that](memory.md).

| indexes may fill, of the budget | of the heap | before | with |
|---|---|---|---|
| 40% | 10% | 10% | blocks built ahead |
| 70% | 17.5% | 18% | blocks over 1 KiB; further ones go to disk, up to eight heaps |
| 90% | 22.5% | 20%, and all summaries | small blocks, summaries, and large blocks that the disk cannot take |

As before, an index goes only after a minute unused, so a cyclic scan keeps what it has. `tierFor` alone chooses between heap
and disk. A runtime filter whose summary is refused goes by boxes.

**A limit makes a cliff.** A giant that Caffeine will not keep would be fetched from its home again for every pair. So a task
also remembers, softly, the whole giants that it has used.

**Cost.** Workers' CPU in ms a query, for the Atlas mix at 0.0025 without loads. Two workers of two threads ran on three cores
of a busy machine, by turns, for 20 or 30 s each time. All ten answers were checked at each size.

| heap, analysts | before | after |
|---|---|---|
| 1 GiB, 40 | 9.6, 8.2, 8.1, 8.2, 9.3, 8.0, 8.8, 8.0, 7.9 | 9.3, 8.8, 8.4, 7.8, 8.1, 7.6, 7.6, 9.0, 8.4 |
| 128 MiB, 40 | 12.1, 9.9, 8.7, 8.0 | 13.9, 9.3, 9.1, 8.9 |
| 64 MiB, 6; indexes spill | 21.9, 13.7, 12.7 | 26.5, 16.0, 13.7 |

With room, nothing changed. In the smallest heap each turn cost 8 to 21% more, at no lower throughput. The likely cause, not
profiled, is that shapes no longer have all of the free heap. The code grew, too, by about 130 lines: a budget must weigh
things and be handed around, which static soft maps never did.

**Outside the budget** is what an open segment cannot do without: its R-tree of 0.7 bytes a row, which every batch needs; its
text dictionaries, whose identity operators rely on; and 12 bytes for each block of an index, built or not. Values of a segment
that has gone stay until they are evicted or collected. Indexes go with it.

## What Atlas needs

In release 0.3, Atlas's queries derived about 125 MB from each production share that they read. Postings took 2 bytes a row, and up to 10 more if the values seldom repeated. Text dictionaries, which are outside the budget, took about 0.7 bytes for each row of a joined table.
