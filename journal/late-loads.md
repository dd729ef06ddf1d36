# A late load is sorted and sent while it arrives

**Problem.** Four million rows by one `COPY` took 5.4 to 7.5 s on 400 machines, of which 1.8 came after the last row. The target is 3 s beside Peak.

**The limit.** A gateway's tunnel there has carried about 450 MB a second. The load is 315 MB of text in, and three times 130 MB out: 0.7 and 0.9 s, or 1.6 s if the two directions share the tunnel's core. Its CPU need be only 1.4 s, on eight cores.

## How it was measured

Six real workers show nothing that grows with the cluster. So a real `Load` ran in a JVM of eight processors against 399 stubs in a second one, which took the segments over sockets and dropped them.
The layout had 18,400 tiles, and each region had 20 ranges. The machine's load was 75 to 110, so **the wall times are rough, and neither a slow link nor a busy worker is in them.** These are the last three or four of seven or eight loads in one JVM.

| seconds | until the last row | after it | CPU | of that, the session's thread |
|---|--:|--:|--:|--:|
| 15d33b2b | 1.72 to 1.79 | 0.94 to 1.08 | 4.9 to 5.9 | 1.0 |
| with the sample, the cutting, the sorts and the early parts below | 1.81 to 1.97 | 0.36 to 0.40 | 4.3 to 4.6 | 0.87 |
| and the sketches in the background | 1.08 to 1.47 | 0.23 to 0.31 | 4.1 to 4.8 | 0.73 |

The last two lines kept their runs off the disk, which was [given up](#what-lost). That costs about 0.25 s of CPU on other threads.

## What changed

| cause | its CPU before, s | now |
|---|--:|---|
| For 400 workers the sample keeps 3.3 million keys, and they were objects. With six workers it keeps 49,000, so no earlier profile showed this | 0.5 in the collector | They are longs, and the collector takes 0.05 |
| The session waited for each batch's sketches, and so for a thread to be scheduled, a thousand times | little, but probably most of the 0.6 s between the last two lines above | They queue in a `Backlog` |
| One thread sorted the runs, and the session waited for it | 0.5 | Three sort at once, and each reads its run back |
| Lines were found, counted and copied one by one | 0.33 | Plain lines move with one copy, for 0.2 to 0.27 |
| Nothing was sent before the last row | | See below |

A region's part was already encoded once for its three mirrors (`MirrorFanOut`), and a worker only stores and checks the bytes.

## Early parts

A segment is sorted, so none of its bytes are known before its last row. Sending earlier means more segments. After every second run, about 1.1 million sightings, the part is sealed and sent, and the next rows begin another. That happens four times at most.
Each replica pays a call and a sync for each, and later merges them, about 10 ms for 30,000 rows. So it is done only if a worker's share of a part is at most 32,768 rows, which needs 105 workers, and if the load is too small to move the tiles.
On six workers the same cut would make them write everything twice.

The commit is as it was. A transaction that reads its own rows has always sent parts early, and their receipts count only if their workers answer again.
With the rule forced on, five real workers took such a load into a table with a key, and again while one was killed and one paused. The rows and their order were the file's, and a bad last line left nothing.

The real rule then ran on 108 workers of one starved machine, beside a table of 9.6 million lines that gave the layout a weight of 326 million. Every worker had three parts of a load of four million rows before its last row.
Three such loads equalled their file byte for byte, one of them into a table with a key while one worker was killed and one paused. A bad last line left no row. Three more ran beside a feed and a drain, and their ids were all there.
They ended 0.2 to 0.9 s after their last rows, and 1.9 s beside the drain. The machine's load was 300 to 400, so their whole times mean nothing.

## What lost

| option | why |
|---|---|
| Runs stay on the heap, and never reach a scratch file | It was built, and saved 5% of the CPU. But `StalledSpillTest` demands that a load of 96 MB fails when the gateway's disk hangs, and it then succeeded. The test stands, so the runs are written, and the heap has copies. That code was not kept |
| One mirror passes the segment on to the others | It would cut the gateway's output to a third, but costs busy workers CPU and makes two replicas wait for one. Not built |
| Workers get the runs, and merge them at the end | One segment and one sync, but a merge on a busy core while the client waits. Not built |

**A wrong guess.** Profiles blamed `Checkpoint.poll` and `Numerics.fits` for a sixth of the parsing. Without `-XX:+DebugNonSafepoints` the profiler names the nearest call, and both vanished with it.
By then loops that read words through a `VarHandle` had lost their polls. That is sound, and its gain was not measured.

## What stands in the way

- **Nothing here ran on many machines.** A load of half a million rows now logs how long it was open, sealed and replicated.
- After the quorum, a load waits for every third replica, for 0.5 s and half of its time so far. Among 400 workers one is often in a full collection, so this may have been half of the 1.8 s.
  Epochs leave a tenth of the workers behind, but their calls outlast them, and a load's do not. A shipment whose bytes are all queued could be left to finish in the same way.
- One event loop writes all 390 MB, which takes 0.26 s here, beside the queries' calls.
- With few regions, one thread merges each. Six workers so still wait 1.3 s after the last row.
