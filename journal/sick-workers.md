# A worker whose disk hangs or fails

**Problem.** With one disk of five frozen, no query succeeded for a minute. A spill kept the worker's only core, the worker still gave
signs of life, and such a one was [hedged](stragglers.md) only among 17 workers or more. With a full disk a large grouping failed, though two other replicas had room.

## Options

None but the last was built.

- *Hedge whatever is quiet, at any size.* A task in a long queue is quiet too, so that adds load at peak. It also tells no operator.
- *Give every operation a deadline, like a soft mount.* All would have to run on other threads, the `stat` before each task included. An abandoned read would later
  land in a frame that holds another block. And when a disk that all workers share pauses, every query would fail where it could have waited.
- *Let the worker stop itself.* With all disks full nothing could be read, or dropped.
- **Let it say so.** `WatchedDisk` knows the age of each read and write in progress, and `DiskChecker` adds a probe. The verdict goes with every answer
  and sign of life, and callers treat such a worker as they already treat a silent one: hedged, avoided, and kept as a last resort. That covers border tasks and exchanges,
  since they are all dispatched alike. Nothing is failed on suspicion, so a wrong verdict costs only some work.

There are two steps, because a busy disk does stall. At 1.5 s only callers hear of it. At 4 s the worker shows as down, and the controller's calls to it end,
or one merge would hold up all moves. Ages are counted in the watchdog's own ticks, so a process that was paused does not blame its disk. Large syncs are not timed.

Other things stood in the way:

- **The core.** While the disk is stalled the scheduler runs all admitted tasks, so reads go on behind a stuck spill.
- **The log** lies on the same disk, and its lock stopped whoever logged next. It is now written by one thread, from a queue.
- **Virtual threads** keep their carrier while the kernel waits, and a worker may have two. Their file operations go to other threads.
- **A load's senders.** One worker that takes nothing in could have held all 16, and now gets four.
- **53100** is tried on the other replicas, and so is any error of a sick worker. An oversized query may therefore be begun three times.
- **Cascades.** Errors that queries meet do not make a worker sick; only the probe does. If over a third of the workers are full, their tiles stay.

## Wrong guesses

- I took a failed probe for the sign of a full disk. On a real one the worker kept freeing its own outboxes and merged parts, the probe found
  8 KiB, and the worker stayed `up` while its writes failed. Hence the least room.
- I let the controller go on repairing a sick worker. One without descriptors began 876 copies from its peers in 14 s.
- I let every spill enter the kernel and hang. With all workers sick, the hung one gathered abandoned tasks until they held its memory, and the
  black-box check got 53200 for queries that fit. A spill now waits for a stalled disk where it can be cancelled, and 53200 there counts as that worker's fault.
- The first last resort could be a replica that hangs, while a full one could have answered. That was found by reading, and the others are now tried after 2 s.

## Measured

Through psql, on five workers with one thread and 128 MiB of heap and of pool, each on its own ext4 on a loop device. Four clients each repeated one statement: a scan
of 20 million points (570 MiB on each worker), a join across borders, a grouping through an exchange, and a small load. The machine was shared, at load 40 to 60. Each
fault ran once, for 10 to 25 s unless it says otherwise; those marked * with 8 million points. No statement failed, and every answer was the same.

| fault | worst scan | join | grouping | load | shown as down after |
|---|--:|--:|--:|--:|--:|
| none, usually | 0.3 s | 0.3 | 0.3 | 0.1 | |
| killed * | 1.7 | 1.1 | 1.6 | 0.3 | 9.2 s |
| paused * | 1.3 | 2.4 | 1.2 | 0.7 | 10.2 |
| `fsfreeze`, log included, for 110 s | 1.3 | 1.1 | 1.8 | 0.7 | 4.4; no tiles at 108 |
| reads hang (throttled to 2 bytes a second) | 1.9 | 1.8 | 2.3 | 0.4 | 4.7 |
| full | 0.4 | 0.4 | 0.8 | 0.3 | 3.2 |
| read-only (`remount,abort`) | 0.5 | 0.4 | 1.1 | 0.2 | 2.7 |
| no descriptors (`prlimit`) * | 0.3 | 0.3 | 0.7 | 0.3 | 2.8 |
| slow: 5 MiB/s, with a cold cache | 1.9 | 1.9 | 5.5 | 0.7 | never |
| slow: 1 MiB/s | 2.6 | 3.1 | 3.1 | 0.8 | for 1 s of 20 |
| all five frozen | 0.3 | 0.3 | not run | not run | 5.4 |
| one of three workers frozen, with 12 million points | 0.8 | 0.7 | 1.5 | 0.8 | 4.4 |
| the same, its reads hanging | 2.6 | 2.5 | 2.3 | 0.2 | 4.1 |
| one of 24 frozen, with 4 million points, on four cores at load 120 | 1.0 | 1.3 | 3.1 | 1.7 | 5.3 |
| the same, killed | 1.6 | 1.9 | 4.3 | 1.7 | 10.6 |

Each worker whose disk was given back was `up` within 1.5 s. With two frozen, queries took up to 2.4 s, and loads waited for the thaw. With all five full, scans and joins went on, and groupings and loads failed with 53100.
With 200 MB left on each, an oversized grouping failed after 5 s and an oversized load after 15 s. No worker was shown as down, and 30 groupings and 30 loads beside them succeeded.

**Still open.** A disk that is slow but answers is left to steering, unless it [crawls](bugs/slow-disk-is-unbounded.md). A device that hangs under a working cache is noticed only by a read that misses or by the probe's sync,
within 20 s; until then a load waits its usual grace for that replica. A coordinator's disk is not judged. Nothing was measured above 24 workers.
