# Bulk loads: parallel parsing, and one merge for all mirrors

**Problem.** [The first profile](load-profile.md) left four gaps: a file was parsed three times, one thread read it and one parsed its `COPY`, the gateway merged it once for each replica, and warm-up shared the cores.
The aim is four times the speed of cab2c210 from files to the first answer. **That has not been reached: SpatialBench is 3.1 to 3.9 times as fast, and Atlas 1.5 to 1.7 times.**

## Figures

Three fresh workers, a gateway, a coordinator and the client shared four cores of a machine with a load average of 70 to 370. The builds ran by turns, three times each.
Atlas was four CSV files at scale 0.0025, through `geoquilt load` into new tables, and its first answer was checked. A third of SpatialBench's zones and trips then went through `COPY` into the same cluster; that answer was not checked.

| seconds | cab2c210 | 5cba778b |
|---|---|---|
| Atlas, wall | 86, 87, 91 | 51, 57, 54 |
| the client's CPU | 75, 76, 77 | 43, 46, 48 |
| the gateway's | 53, 53, 57 | 32, 36, 35 |
| each worker's | 26, 25, 28 | 28, 28, 30 |
| SpatialBench, wall | 75, 73, 71 | 19, 24, 22 |
| the gateway's CPU | 97, 87, 88 | 25, 30, 29 |

The four cores were full for Atlas, so these runs cannot show what parallel parsing gains. **Half of Atlas's CPU is now on the workers, and most of that is their warm-up.**
In one pair of runs through `COPY`, Atlas took 30 s with the warm-up and 19 s without. It stays, because the first minute of queries needs it, and a worker with a core of its own takes nothing from the load.

## Each change

They were not timed apart. These are seconds in single profiles of the gateway, before and after.

| change | before | after |
|---|--:|--:|
| one merge feeds all mirrors (`MirrorFanOut`), Atlas, with the sending | 7.3 | 3.6 |
| the same, and short strings move a chunk at a time, SpatialBench | 8.9 | 2.5 |
| timestamps with a `T`, a fraction or an offset need no pattern | 16.5 | under 0.4 |
| a giant's edges are tested only in cells that cut its box | 12.7 | 2.2 |
| runs are radix sorted on packed keys (`KeyOrder`) | 1.1 | 0.6 |
| a short numeric is written without `BigInteger` | 1.5 | 0.7 |
| work that stays on the session's thread, Atlas (`CopyPipeline`, `SpareCores`) | 12.0 | 5.6 |

The client cuts CSV into blocks by the parity of its quotes, and parses those on all cores. A block of plain numbers, dates, texts and points is checked and copied as bytes, after its first row has gone the general way.
For 4 million sightings its profile fell from 17.1 s to 10.1, of which the compilers took 4.2 and 3.7.

**Saving a join** merges each row four times, nearly always from one source. The merge now gallops: a source that has won 64 times gives all its rows up to the next source's key, without computing their keys.
Saving 5 million rows on three workers took 4.9 and 6.0 s before that, and 4.7 million took 3.2 and 3.8 s after. It was not compared with cab2c210. Deleting the oldest month, 91,000 rows, took 0.6 s and was left alone.

## How mirrors share a merge

| option | verdict |
|---|---|
| the first replica forwards to the others | It saves two thirds of the gateway's traffic, but one slow worker holds up the quorum. Not built |
| write the segment to scratch, and send it three times | Every byte is written once more, and sending waits for the merge. Not built |
| **a bounded queue for each mirror** | Built. A mirror that delays the merge by half a second and a quarter of its time is dropped, and gets a merge of its own |

With one worker paused as its segment began to arrive, 4 million rows loaded in 6.7 s.

## The limit, and what is left

By calculation the sightings need about 4 s of CPU for three replicas. Without their compilers, the client now takes about 12 and the gateway 15, on cores that were shared. Neither profile has a peak above 6% in our code.

- The compilers take a quarter of the gateway's time, and up to half of a short client's. The nodes' limits on inlining saved the client 12 to 18% of its CPU and no wall time, so it does not use them.
- A new table's file is still hashed, read for its types, checked, and parsed again at the gateway.
- One thread merges a group's segment. That takes 2 to 3 s for 10 million rows, and shrinks with the number of groups.
- A block with a quoted field, or with one unusual value, takes the general way. So do all other formats.
