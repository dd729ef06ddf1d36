# What writing a segment twice costs

**Question.** A bulk load waits 66 s from its last row to its publication, and each mirror encodes a saved join by itself. How much would writing each segment once gain?

## The bulk load

One worker with one core took a production share, 30.5 million rows, from 64 writers. It skipped its rehearsal. The publication came 15.6 s after the last share, and 21 s in a first run with cold code.

| after the last row | CPU, s | limit |
|---|--:|--:|
| choosing the order of the 64-way merge, with the keys computed again | 2.4 | 0.8 |
| gathering the fields, writing and checking the file | 4.1 | 1.2 |
| building the join indexes | 6.0 | |
| guessed queries, which were skipped here: a second for each 64 MiB | about 15, by the clock | |

The limits are estimates, from 1 GB read and written. So **the second write is about a quarter of that wait**, and on machines of half this speed about 13 s of the load's 397. The rest is [warming up](warm-starts.md), which the first queries would otherwise pay for.
I had expected it to be most of the wait. [The ways to write once](bulk-load.md#written-once-or-twice) would each change when a share is durable, or leave 64 segments on each worker. None was built, for `--writers` either.

The writing phase is the larger one, at 200 to 275 s. One load of 60 million rows for 399 stub workers cost its gateway 85 s of CPU, and 97 s before [the late load's changes](late-loads.md). That is one run each.
A third of it is the merges for the regions, which read their runs from disk, and take 2.4 times as long for a row as from the heap. Merging the runs down to 16 takes 4 of its 33 s, on one thread.

## A saved join

Saving 10.3 million rows cost six workers 14.5 s of CPU in the profile, on a machine with a load of 100.

| stage | s |
|---|--:|
| joining, and exchanging keys and ranks | 3.0 |
| sketches | 1.1 |
| keys, footprints and buffers | 1.2 |
| sorting runs, and joining them into one spool | 1.9 |
| three mirrors fetch the spools | 1.1 |
| each merges them into its segment | 2.3 |
| calls, compiling and collecting | 2.9 |

| option | verdict |
|---|---|
| Each spool becomes a segment, with only its footer written anew | It would save 2 s. But a worker then has three segments of one part, which `MergePolicy` joins two seconds later. So the write only moves. Not built |
| One mirror merges, and sends the bytes on | It would save about 1.4 s of CPU and no time, since all wait for that one merge. Not built |
| Keys that come in their order join the footprint without a search | Built. That step took 0.5 s; its gain was not timed by itself |

No stage has more than a fifth, and a row is written nine times: to a shuffle file, a run, a spool, and on each mirror a scratch file and the segment. The floor of four times release 0.4 needs most of those gone.
