# Rims that outlast a restart, and are whole from the start

**Problem.** On 96 machines, indexes of [rims](rims.md) took a fifth of all samples in the first minute after a loss of power ([the table](lasting-rollups.md#what-a-cold-worker-does)). One worker's log has 82 copies from its neighbours in the first 40 s.
Rims had up to 70 MB there, and each step was folded into the base and indexed. Meanwhile tasks sent remote probes to neighbours that were as cold, and the [stored rollups](lasting-rollups.md) of chains would not have been found, since their names depend on which parcels have all their matches here.

| option | |
|---|---|
| Copy the likely rims at once after a start | It saves the steps, but not the indexes, which cost three to five times the copy |
| Store only the rim's keys, and copy it again | The copy has other bytes under a feed, so no stored index fits it |
| **Store the rim's segments, and fetch the changes since** | built: `RimFiles`, `TableRim.restore` |

A rim always was a copy that is true up to one version, and that catches up by the call which repairs use. A stored one is the same, only older.

- Its name has the cluster and the table's history: storage, timeline, floor and added columns. A rim that is newer than the catalog is not taken.
- The base is written once, and the small layers when they have changed. The indexes of the base are stored like those of the worker's own segments.
- It is used only when it has caught up. It waits up to 15 s for neighbours that are still starting, and then does without their keys.
  The first version also waited for neighbours that had merged the changes away, which an independent test found. It now asks for the rows at one key, to tell the two apart.
- For two minutes after that, no index of a rim is built ahead. That guess took 19% of all samples between 30 and 60 s after the loss of power, on workers that had no time to spare.
- The files take what the rims do, which is a sixteenth of the heap at most. They go when the rim does, and when the disk is nearly full.

## The step that the prefetch missed

After the bulk load, folding rims took 12% of all samples in the first 20 s, and 3 s on the worst workers. Their logs show one more step than the prefetch had made, which doubled the rim of burns (35 to 67 MB on one worker).
A giant that a chain finds in a rim can probe the next table only with all its own fragments, so the first such query asked for the keys of all the rim's giants. `RimPrefetch` now copies those too, for the giants at the first step's keys alone, so that repeating it widens nothing.
Guesses may take three quarters of the room for rims, and no longer half. The price is a larger rim for users who never ask for such a chain.
**Its gain was not timed.** On nine workers at scale 0.004, the first 80 s of the mix after the load caused one copy that was not a prefetch's, of 79 KiB.

## What the files gain

Nine workers in three zones held Atlas at scale 0.004, with rims of 2 to 12 MB. All were killed and started, with and without the directory `rims/`, and then got 10 queries a second for 30 s. The runs were by turns at 8285a6d6, with a new seed for each pair.
All eleven JVMs shared four cores of a machine with a load average of over 100, and had no ahead-of-time cache. So the waits are mostly the compilers', and the counts say more.

| | copies from neighbours | samples in copying rims and building indexes | all Java samples | p99 of the wide queries, s |
|---|--:|--:|--:|--:|
| without | 62, 62, 60 | 1,072, 1,170, 1,182 | 3,657, 3,794, 3,938 | 21.5, 20.7, 22.3 |
| with | 0, 0, 0 | 213, 274, 329 | 2,520, 2,863, 3,195 | 15.1, 18.1, 17.9 |

In an earlier such restart under a feed, a sampled answer of each of the ten kinds and all writes were right.
