# A check of pins and parts

Somebody who wrote none of it checked [pins in one round trip](pins-in-one-round-trip.md), loads across a forced recovery, the new rules for deposing, large loads that are sent while they arrive, [backups by column](backups-by-column.md) and [exports in runs](exports-in-runs.md).
The machine had a load of 60 to 215 on 32 cores, and the nodes ran without the optimising compiler. The build is a069c3a2 unless another is named.

## Finds

| find | kind | state |
|---|---|---|
| The number of an export's runs told a reader how many rows a policy hides | a leak of a size, and not of a place | [mended](bugs/runs-of-an-export-count-hidden-rows.md) |
| A coordinator reads its epoch, and then its last commit. If it began a new term as leader between the two, it would report the old term's beginning | a stale read in theory; not provoked | left. The answer must come within 300 ms, and the gateway must have seen no transaction of that term |

## The trials

| promise | how it was tried | verdict |
|---|---|---|
| A query sees every acknowledged load, and all that an earlier query saw | Two writers and 16 readers on two gateways, without history. ZooKeeper's leader was paused, killed, or cut off together with one gateway, and both were also woken inside such a cut | held, for 24,000 reads and 27 faults |
| A pin keeps its rows | Four of those readers asked again after up to 12 s, while each update replaced all rows | held 233 times. Three got 58000, and the two that were traced had lost their session in a cut of 9 s |
| A load that is sent ahead is whole or absent | That path needs 105 workers, so a private build always took it, with runs of 2 MiB. There were 71 loads of 60,000 to 210,000 rows into five workers, and 241 parts were sent ahead. They had keys, bad or duplicate last rows, hang-ups, savepoints, reads and deletions of their own rows, and new columns. Meanwhile there were 22 drains and other moves, and 27 kills, power losses, wipes, pauses, cuts, and full or hung disks | held. The rows were also right with each worker paused in turn, and no file stayed after the drop. Only a gateway's full disk gave 53100 |
| The same, with runs of the real size | 55 loads of 400,000 to 2 million rows, with 31 parts of 190,000 to 500,000 rows sent ahead, and 23 faults | held |
| A dead committer or leader costs only time | The same writers and readers, on five workers. The committer was killed or paused within half a second of the other gateway's return from a cut; the leader was paused with one coordinator down; a second worker was killed as the first one's repair was due | held. **After the cut, writes waited 6 to 11 s** in six trials. The returning gateway distrusts silence for a while, but that was not told apart from its own rejoining. In the other faults they waited under 2 s after the fault |
| Runs give the rows of one sort | 11 shapes of query in up to 38 runs, against one sort and a plain `SELECT`. Cursors were read on after their transaction had changed the table, and a held one after its table was dropped without history | held |
| An export outlives a worker, and can be cancelled | Eight kills in the middle of a cursor, and 12 cancellations | held. No run stayed running |
| A backup restores the same rows, in their order | 100 tables of odd values of about 60 types, rows of 2 MiB, and a chain with deletions and updates. It began in this release, and in each of the four earlier ones, whose directories were upgraded and whose own backups were restored | held. A backup of release 0.1 has no order |
| A damaged backup restores nothing | A file of the chain had a bit flipped, was cut, emptied, removed, or replaced by another | held |
| A huge row is backed up | `faults/cases/huge-row-of-0.3-stops-a-backup`, with 230 MiB | held |

Two trials failed by their own fault. The first of backups demanded an order of `COPY TO` for tables without a geometry, which [the manual](../docs/sql.md#the-order-of-rows) does not promise; it then compared the order that an aggregate sees. The first of exports read `system.queries` without the role for it.

## Recorded runs

| run | commit | check | history | seed | seconds | faults | verdict |
|---|---|---|---|---|---|---|---|
| A | a069c3a2 | `feed-check` | 20 s | 80311 | 450 | 16 | passed |
| B | a069c3a2 | `promise-check` | a day | 80412 | 600 | 28 | **failed** P13, P33 and P55; the other 35 held |

- B's P13 and P33 are two 40P01s. Each hit a load of an insert, an `ALTER TABLE` and an `UPDATE`, whose twin had begun in the same millisecond and then committed. They are the true deadlocks of [last time](check-of-the-one-commit.md#recorded-runs), which the judge does not excuse.
- B's P55 found only segments, which a day of history keeps. So B says nothing about space.

Three cases of forced recoveries were run, and two held. **`forced-recovery-freezes-rows` cannot run:** it kills two of three gateways and then waits for `settle`, which has refused that since 49de84c7. A copy that settles first held.

## The changed tests

| tests | verdict |
|---|---|
| `EpochValidatorTest` to `OtherHistoriesTest` | It is stricter. The old case is the one with no later commit and no recorded recovery, and each case has a control that must be admitted. |
| `CommitStateTest` | It is stricter, by one read. |
| `ReleaseNoticesTest` to `OrphanedShufflesTest` | It is as strict on the rule. Neither tests that a task starts the watch; only `faults/cases/dead-gateway-leaves-shuffle-files` does. A worker now learns of a lost notice after up to 10 s, where it took one. |
| `SpareCoresTest` to `BacklogTest` | It is stricter on order. **It is weaker on failures:** its failing step runs on the owner's thread, where the old one could fail on a spare core. By reading, both go through the same loop. |
| `BackupTest` | It is as strict. |

## Not checked

- Parts were never sent ahead by the real rule, at their real size, or to more than five workers.
- The rules for deposing, the new order of an `UPDATE`'s locks and the count of an epoch's quorum were read, and met only the recorded runs and the trials above.
- No backup went to S3, and none of these tables had a raster.
