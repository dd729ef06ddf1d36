# Overlapping epochs

The committer is now elected, and its timers and fallback are gone; see [one committer](one-committer.md).

**Problem.** On [400 machines](four-hundred-machines.md) the feed alone had a median of 0.24 s and a p99 of 1.0 s, against a target of 0.25 s. An epoch took 108 ms, and 240 ms beside queries.

## Where the time went

This comes from the committer's log and CPU profile of that run. No profile of waiting was taken.

- A load waited for the rest of one epoch and then for its own. A writer that awaits its answer so gets into every second epoch, and 64 writers can send at most 296 loads a second at 108 ms, or 133 at 240 ms. Peak sends 200.
- The first two epochs took 0.5 s each, and no later one took over 0.26 s. **So the p99 of that 40 s run was probably its cold first second**, and the backlog that it left.
- By the profile, `QuorumWriter` used about 10 ms of CPU in each epoch, mostly to intersect the same key ranges again in every round.
- An epoch waited up to 30 ms, and half its quorum's time, for all third replicas. I infer that one of 400 is nearly always late; that was not measured.

## Options

| option | verdict |
|---|---|
| several committer threads under one lock | A thread could read a head whose epoch was not yet in the validator's history, and so empty that history. The simulation also cannot sleep under a lock. Not built |
| **one thread decides, and others wait for the workers** | Built. `begin` and `finish` run on the committer's thread, and only `replicate` runs beside them. The simulation calls the same three steps |
| no wait for third replicas | On a small cluster the next query would often find the rows missing at a replica. Not built |
| **no wait for the slowest tenth of the workers** | Built. It changes nothing under ten workers. The quorum is the same, and the late calls still arrive |

The next epoch begins 55 ms after the last began, with at most three in flight. So a slow cluster now makes up to 18 epochs a second, as a quick one always did, where it made 4 to 9. Its workers pay for that in syncs.
A load that collides with one in flight is put off, which only saves work. Safety still rests on the check within the compare-and-set, so epochs may finish in any order.

Two things were in the way. An epoch with deletions took those of the epoch before it for a conflict, because the general check compares only footprints. It now records that the validator has checked it up to the head.
And the simulation hung, because one simulated thread slept in the catalog under the lock of the members' cache. A committer's reads of members now take no simulated time.

## Figures

Three workers, a gateway, a coordinator and the client shared five cores of a machine with a load average of 19 to 108. Atlas was at scale 0.0025, and the builds ran by turns. **The third turn of af683791 had the busiest machine.**
The feed was `bench mix --analysts 0 --feed 200 --corrections 20`. To imitate busy workers, each was stopped for up to 200 ms after running for up to 150 ms, at random. No write was lost, doubled, torn or unseen.

| | af683791 | d161ccf2 |
|---|---|---|
| stuttering workers, 20 s: the feed's median | 0.16, 0.21, 1.92 s | 0.12, 0.12, 0.12 s |
| its p99 | 0.32, 0.78, 2.54 s | 0.27, 0.34, 0.27 s |
| the corrections' p99 | 0.41, 0.82, 0.63 s | 0.38, 0.42, 0.38 s |
| no stutter, the first 12 s of a cold cluster: median | 0.07, 0.08, 0.16 s | 0.08, 0.09, 0.09 s |
| its p99 | 0.58, 0.62, 0.72 s | 0.76, 0.56, 0.71 s |
| keyed inserts a second from 64 writers, seconds 25 to 37 | 1,514; 2,138; 955 | 2,256; 2,485; 1,383 |
| the gateway's CPU for each insert | 1.23, 0.97, 1.48 ms | 0.73, 0.70, 1.03 ms |

The first three rows show the gain of overlapping. The rule for stragglers and the cached key ranges do little or nothing on three workers, and were not measured by themselves.

The one change aimed at inserts was in `AsyncLog`, which started a thread for nearly every line, under the lock that each committing session needs. Its thread now stays for a second.
That was 2% of the profile in the sessions and up to 6% outside Java, so it does not explain the whole difference, and it was not timed apart. **The target of 2,000 was met in two runs of three.**
The rest of that profile is flat: 12% for the keys' probes, 10% for planning and 9% for the epochs.

## Checks

The planted bug `merge-hides-deletion` had survived, probably because no simulated transaction outlasted a trimming of the log. One deleting load in eight now stays open for up to 12 s, and seed 45 catches it.
`share-with-small-quorum`, `epoch-ignores-fence`, `epoch-not-checked-again` and `commit-against-old-layout` were caught within 40 seeds. The other planted bugs were not run again.

## Left

- The first second of a feed is cold, since no warm-up runs the write path.
- A late load of 4 million rows was profiled and not changed. Its session's thread takes 1.7 s: 0.6 to cut lines, 0.5 to key and buffer rows, and 0.4 for sketches. Merging and sending begin only after that.
