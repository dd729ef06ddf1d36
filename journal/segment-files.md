# Segment files: one writer, narrow lanes, checksums that stay cheap

**Problem.** Every query spends most of its rows in four loops of `Segment`; no byte may be served
past a failed checksum; and a load may be larger than any node's memory.

All figures are from `bench.storage.StorageBenchmark` on 10 million Atlas points, in nanoseconds a
row, on a machine that was shared and heavily overloaded. Compare within a table only.

## One way to make a segment

A gateway sorts its buffer into a *run*, which is a segment that covers every key. A worker's
segment is then "these segments, merged within these ranges", and so is a copy to a peer, a trim and
a compaction: `SegmentMerge` does all five. The file is written front to back, a field at a time, so
it goes straight into the socket, and the worker only syncs and verifies it.

The rival, routing unsorted rows and sorting on each replica, was not built. It spreads the work,
but sorts three times and needs a second format for rows in flight. Ours has the gateway do about
0.8 µs a row to spool and 0.35 µs for each replica; parallel COPYs and more gateways divide that.
Four COPYs of 10 million points to 3 replicas on 4 workers took 20.5 s, with the generator on the
same machine and a load average near 100 on 32 cores. With 3 workers of 64 MiB heap each and a
load average near 70 it took 9.3 s, and they went on to compact the four parts into one. It has not
been timed on 8 quiet cores.

A point with four attributes takes 29.8 bytes. A polygon of a million vertices, over tiles dealt at
random to 32 workers, takes 2.11 times its EWKB for each replica (`GiantCostTest`).

## The loops

Thread CPU time, the median of three runs, the two variants side by side:

| loop | one loop for any width | the rival | kept |
|---|---|---|---|
| select one value | 2.54 | 1.23, a word of lanes at a time | the rival |
| select a tenth | 2.57 | 1.12 | the rival |
| select half | 2.64 | 1.46 | the rival |
| keep half of a list (1.1 of it makes the list) | 3.29 | 3.53, a loop for 16 bits | the plain one |
| read a column (1.1 of it makes the list) | 4.44 | 4.24, a loop for each width | the plain one |
| spool and sort | 919, gathering as it writes | 820, reordering each field first | the rival |

- **A guard bit in each lane** lets two subtractions test four dates at once, and `Long.compress`
  turns the outcomes into a bit mask. A column whose range needs exactly 8, 16 or 32 bits pays for it
  with lanes twice as wide.
- **Wrong guess:** that a loop for each width would speed up gathering. It did not, beyond the
  noise; they are last in commit df1b387. Reading a column seems bound by allocating its `long[]`,
  since making a bare `int[]` of the rows costs 1.1 already. So the aim of 1 ns a row is about met
  for selecting and missed, at 2 to 3, for keeping and reading.
- Reading consecutive points fell from 13.4 (commit 9cf119a) to about 4 by looking at the rows once
  for both coordinates, and copying in bulk. Those two are wall times from separate runs.

## Checksums

This and the next section are about mapped files, which a [buffer pool](buffer-pool.md) has since replaced.

Checking on every read would cost more than the read, so a block of 64 KiB is checked when first
touched, and marked. The options for when a mark stops being true, weighed on paper:

| option | misses |
|---|---|
| marks last for ever | everything after the first read |
| marks lapse after 10 s | a write to the file, for up to 10 s |
| `stat` the file before and after each task | a disk that returns other bytes for an evicted page |

We first did the last two together, and scrubbed in the background. That left a hole: bytes that changed
with no trace in the file's size or time could be served for up to 10 s. Two cheap looks close nearly all of it.

- The *status* time replaced the modification time, since a program can set the second back and not the first.
- An evicted page can only come back by a read from the disk, and Linux counts those for each process. If the
  count has moved, a task checks again every marked block of its segments before its rows count. While all is
  in memory this costs one small read of `/proc` for each task; when it is not, one more checksum of what was used.

What is left, for up to 10 s: memory that goes bad, and a bad page that *another* process brings back in. A
buffer pool of our own would end the second, at the price of managing all memory by hand; it was not built.

The checksum goes through a small heap buffer. As we read the JVM, it turns a fault in a copy from a
truncated mapping into an `InternalError`, but does not guard its CRC routine; we did not provoke
the crash. `StoreTest` cuts a file under a reader.

One bad block condemns the whole segment, which repair then copies again. Mending a single block
would need replicas that are alike byte for byte, and they are not. The price is that three replicas
with different bad blocks are all set aside; the files are kept, as `PART.corrupt`.

## Larger than memory

Segments are mapped, and the kernel chooses what stays in memory. Under a memory limit that is
very slow. Each fault read the disk's whole `read_ahead_kb`, 8 MiB,
so we guessed that this was the cause. One worker with 3.3 GiB of segments and 1,500 MiB of memory, just
restarted, had 40 analysts for 25 s; one run each, the same traffic, on a shared machine:

| | read from disk | queries a second | worst |
|---|---|---|---|
| as it is | 106 GiB | 0.51 | 116 s |
| ask for a block's own pages before checking it (fd8b917) | 51 GiB | 0.46 | 122 s |
| also `MADV_RANDOM` (7edc8da) | 34 GiB | 0.42 | 128 s |

Fewer bytes saved no time on that disk, so neither was kept; on a slower one they might. That may have been
the wrong choice: a later pair of runs under more pressure (1,300 MiB, 4 analysts, during the merge, other traffic
in each) gave 6 answers without them and 15 with both, for 272 and 103 GiB read. Both are far too slow. The next suspect,
seen in thread dumps but not tried: once a disk has been read, every task ends by checking all marked blocks
again under the segment's lock, which reads the evicted ones a second time while other tasks wait.
