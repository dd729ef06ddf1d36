# Committing a load, and simulating it

**Problem.** A load must reach two of the *current* three replicas of every tile, while workers
restart, tiles move, and answers from the catalog get lost.

## The commit

`Delivery` has no phases. Each round subtracts what each worker's present incarnation has synced from
what the layout now gives it, and sends the rest. The commit checks the quorum again inside the
catalog's compare-and-set, fenced on the witnesses' registrations; if that fails, it is one more
round. The options below were weighed on paper.

- **Every worker is probed on every load.** "Refused while any tile has no reachable replica" could
  be read from the catalog's list of members for nothing, but that list is late by a session
  timeout, and does not know whether a replica is up to date. A load without rows skips the probe,
  so that a lost table can be dropped; a replacement skips the parts that it replaces.
- **The third replica** gets half a second plus half the time that the other two took. Not waiting
  at all would leave most loads to repair, and two loads with different laggards can leave a tile
  with no replica that has both.
- **A refusal** comes after 8 s without hope of a quorum, or 18 s without any progress. Tried by
  hand with two of three workers on 20 MiB file systems: a load of 30 MB failed with 53100 after
  14 s, left nothing behind, and a small one then succeeded.
- **TRUNCATE spares rows that were appended after its snapshot**, as snapshot isolation says. A
  compaction in between would put old and new rows in one part, and at first that gave 40001, nearly
  always for a long replacement of a table that others append to. Removing everything at the commit
  would drop acknowledged rows that the truncating client never saw, and tombstones for the mixed
  rows would race the next compaction. So the load's lease now *freezes* the table against compaction, for one
  more catalog write. A transaction that truncates long after its snapshot may find the rows mixed already. It then
  [takes a later snapshot, or fails](bugs/stale-copy-loses-a-load.md).

## The simulation

`cluster.simulation` runs the real `Catalog`, `Load`, `Delivery`, `Reconciler`, `Mover` and
`Compactor` as ordinary blocking code on virtual threads, one at a time, in an order drawn from a
seed. Testing the pure decisions alone would have been faster, but most of the planted bugs below
are in the order of effects. The price is about 10 ms of CPU a seed.

Not real in it: ZooKeeper (a map with the same transactions), the store (sets of rows, with the
real rule for what is held), and the query driver. Any worker may crash, fill up or be out of reach; one may also
lose its disk, return with an old one, or lose segments, any number of times. Messages are lost or
late, sessions expire, and the clock jumps. After every catalog version and every discard, a referee
compares the disks with a plain set of values. When the faults stop, the cluster must become tidy
and take a load.

Every test run tries 2,000 seeds. Seeds 0 to 999,999 all passed on the sources of a0318b8, in 34 minutes on
shared cores: 8,537,853 faults, 6,920,669 acknowledged loads, 5,902,894 changes of layout,
1,955,024 compactions and 5,635,526 answered queries. 55,749 commits had an unknown
outcome, and 24,227 retries found their label committed. Later changes touched a load's delivery and commit,
and the next 100,000 seeds passed at ccf9c39.

`faults/planted/simulation.sh` plants twelve bugs in the real sources, one at a time. All were
caught again at d360b86; the seeds here are those of ae0ee8d:

| planted bug | a seed that caught it | as |
|---|---|---|
| acknowledge after one replica | 0 | a tile was entrusted to fewer than two replicas |
| count a sync by an earlier incarnation | 0 | a tile was entrusted to fewer than two replicas |
| commit against the layout that was delivered to | 0 | a tile was entrusted to fewer than two replicas |
| take back a load whose outcome is unknown | 20 | a copy that was counted on has been thrown away |
| let two deletions both commit | 10 | two loads deleted one row |
| truncate what others appended meanwhile | 8 | the rows differ from those that the committed loads left |
| read a stale replica | 2 | the rows differ from those that the committed loads left |
| move a tile to one replica | 4 | a tile was entrusted to fewer than two replicas |
| commit a compaction whose sources are gone | 131 | the rows differ from those that the committed loads left |
| clean up a load in progress | 0 | a tile was entrusted to fewer than two replicas |
| clean up under a pinned snapshot | 13 | committed rows are lost |
| obey a discard from before a move | 6107 | a copy that was counted on has been thrown away |

The last one survived 20,000 seeds twice: first because the referee objected only once rows were
lost, and then because a discard was seldom late enough. Both were tightened.

The simulation found no bug in the system. Its four failures were its own: a modelled merge kept
rows outside its coverage; the referee took a worker's second announcement of the same incarnation
for a new promise; it forgot a sync that a worker made between its restart and its announcement
(seed 233,008); and seeds did not replay, because cached chunks depend on the garbage collector
and pins have random names.

## What it could not find

The black-box check saw a deleted polygon join a giant for a few seconds around a repair. A segment
may cover more than its worker holds of the whole table; a shape that was present only in that
surplus had no tombstone there, and a pair with a giant is reported by whoever witnesses it. The
simulation has only points, and the join's fuzzer gave every segment exactly the coverage that was
held. With surplus coverage that fuzzer failed at once. Joins now leave out the shapes
that are not present in what is held.

It also has no ZooKeeper files, and the black-box check found three faults there. Cutting the power
of all machines within minutes of creating a cluster destroyed the catalog: ZooKeeper never syncs
`snapshot.0`, and cannot start from a log alone. Syncing it once seemed not enough, since as we read
ZooKeeper the first leader writes it again in place. That snapshot is empty, so `LedgerDisk` makes it
anew when it is torn and the log is unbroken; it also syncs before a start and before each purge.
The other two were small files without a checksum: ZooKeeper's epochs, and a node's lineage.

Nor does it have the real routing: its reader asks every worker. The black-box check saw a query on a snapshot
12 s old fail with only one worker away. A move copies only the parts that exist by then, so those compacted since the snapshot
stay on the *old* replicas, but after one "missing" a query followed the newest layout alone. It now tries the layout of its own
version before it fails (`ControllerTest`). Asking every worker would also do, but takes too long among a thousand (reasoned).
Repair also ignored the parts that only old snapshots have, so such a snapshot could depend on one replica. It now mends every
version that may be pinned, on that version's own layout. Random changes then found a third case, with no fault at all: a transaction's own rows went to the new replicas
alone, so no worker had both. Before it reads, it now sends them to its snapshot's replicas too, if tiles have moved and parts have gone since.

## What a review found

The four changes to the simulation were read again by someone who had not made them, and stand. Two
faults were found by reading, and each now has a test against real nodes.

- **A restarted worker obeyed an old discard.** The store keeps in memory the version before which
  discards are void; the simulated worker kept it through crashes. A controller that paused before
  sending its order could so remove a copy that a later move had counted. A worker now pins the
  catalog before it serves, and promises that version. Even with a worker that forgets, seeds 0 to
  29,999 pass, so the simulation is no guard for this; `DamageTest` is.
- **A copy with a gap voted when all three coordinators started together**, since it was replaced only
  if the others already had a quorum. In `GateTest` the catalog then became unusable. Such a copy now
  [counts as damaged](catalog.md#a-copy-with-a-hole).
