# A check of the one commit

Somebody who wrote none of it checked [turns](one-commit.md), the small load's fewer round trips, leases that outlive a session, the quicker verdicts on leaders and links, [changed rows](what-is-new.md) and [chains of backups](chains-of-backups.md).
The machine had a load of 70 to 240 on 32 cores, and the nodes ran without the optimising compiler. So no time below is a benchmark.

## Finds

The first three came from reading, and the last from run F.

| find | kind | state |
|---|---|---|
| `backup --since` reported success for a chain that could not be restored, if rows came back under a table's name | a loss | [mended](bugs/chain-drops-rows-that-come-back.md) |
| An epoch waited for room in a full catalog on the committer's thread, so no turn was granted. `DROP TABLE`, which is the manual's remedy, took 13 s beside six waiting inserts, and 60 ms without them | time | mended in 491320f2. The sender now waits, and the same `DROP` takes 0.1 s |
| After a committer's session has expired, up to three dead spare leases could be used in a row, and the second would give a load 58000 | a needless error; not provoked | mended in 491320f2 |
| A block that deletes and reinserts a key gets 40P01 beside an `UPDATE` that takes this key, as in release 0.4 | a needless error | [open](bugs/update-of-a-key-deadlocks-with-its-reinsertion.md) |

One message misleads, and is left as it is. A transaction whose snapshot or parts were collected during a pause gets the right code, 58000. But it is told that a tile has no replica, and to restart workers that are well. That took up to 17 s.

## The promises

| promise | how it was tried | verdict |
|---|---|---|
| A query sees every load that was acknowledged before it, on any gateway | `faults/cases/try-turns` reads each write back through the next gateway | held, about 12,000 times |
| A large keyed load or `DELETE` commits beside a feed on its table | The same, with eight writers that add and delete keys | held. Without faults, none got 40001, and the longest small write took 1.5 s |
| Keys are unique, and a label loads once | 337 races of a small load for one key of a large one. 20 new producers each sent their first load three times at once | held |
| A frozen or dead holder, or a deposed committer, costs only time | `try-turns` pauses and kills the committer and others while turns are queued. Only the simulation stops a holder at a chosen step | held |
| Many definitions at once all commit | 60 sessions on three gateways each made a table, an index on one shared table, and a table of one shared name | held. One got that name, and 59 got 42P07 |
| A full catalog refuses what grows, and can be emptied | The flag was raised by hand | held, though slowly before the fix above |
| A pause shorter than `--repair-after` costs a transaction only if others changed its rows | 13 open blocks across a pause of 45 s without history, each with a rival: the same and other keys and rows, truncation, a change of type, a new key | held in part. Conflicts gave 23505 or 40001, and the others committed whole. Three under `REPEATABLE READ` got 58000 at their next statement, since their snapshots were gone |
| A load whose lease was ended is absent | The same blocks across a pause of 150 s | held. All 13 failed, no table changed, and no lease stayed open |
| `system.added` and `system.removed` are the difference of two versions | 623 results by row id, after random loads, deletions, truncations that spare a load, appends, swapped names, undo and new columns | held. Another 247 were refused with 55000, and those were not judged |
| They show no role a hidden row | Policies and grants that came or went within the period, grants of columns, a secret table that lost its name, prepared statements, errors as an oracle, and `EXPLAIN` | held |
| A restore keeps the backup's labels and frees the later ones | A chain of three that was taken beside a producer, and was restored into the same cluster | held, for small and large loads |
| A chain restores what a whole backup would | Reading, and the trials above | **broken**, and mended |
| A dead link or a silent leader costs only time | The recorded runs | held. In run A, followers left a leader 11 times, each within a fault |

## Recorded runs

| run | commit | check | history | seed | seconds | faults | verdict |
|---|---|---|---|---|---|---|---|
| A | e881632d | `feed-check` | 20 s | 70311 | 450 | 28 | passed |
| B | dda22543 | `promise-check` | a day | 70412 | 780 | 44 | **failed** P33, P53 and P55; the other 35 held |
| C | dda22543 | `try-turns` | a day | 7051 | 200 | 33 | passed |
| D | dda22543 | `try-turns` | a day | 7052 | 200 | 15 | passed |
| E | dda22543 | `try-turns control` | a day | 7053 | 40 | 0 | passed |
| F | 439bb066 | `feed-check`, aimed | none | 70513 | 400 | 31 | **failed** P33, for one 40P01 |
| G | ef54b654 | `try-turns` | a day | 7054 | 120 | 11 | passed |
| H | ef54b654 | `promise-check` | none | 70614 | 500 | 28 | **failed** P13, P33, P51, P53 and P55; the other 33 held |
| I | 7deec0d3 | `feed-check`, aimed | 20 s | 70715 | 420 | 32 | **failed** P33, for one true deadlock |

- B's P33 and P53 are four 40P01s. Each hit a load of an insert, an `ALTER TABLE` and an `UPDATE`, whose twin was open at that moment. So they are true deadlocks, as [last time](check-of-the-one-committer.md), and the judge has no excuse for those.
- B's P55 found segments after all tables were dropped, which a day of history keeps. So B says nothing about space.
- C's seed killed no gateway. The case was then changed to find the committer in the logs, and to kill at every fourth fault.
- `feed-check` takes the first gateway for the committer. F used its clients and its judge, but found the committer in the logs, and drew mostly faults of gateways and links. Its 40P01 is the open bug above, which needs no fault.
- H's first four failures are two 40P01s, of twin loads as in B.
- **H's P55 is unexplained.** Every segment was gone, but two workers each had one scratch file open three minutes after the last drop. A shuffle file whose release is lost or comes early stays for five minutes, which would explain it, and that rule has not changed. Nothing shows that these were such files.
- In I, one block had deleted key 9 and then inserted 16, while another was changing 16 to 9. Each had to wait for the other's row, so that deadlock is true. The judge excuses no 40P01.

## The changed tests

These are the lines that [changed-tests.md](changed-tests.md) has gained since ea273109.

| tests | verdict |
|---|---|
| `ColumnFitterTest` | **It was weaker in one respect.** Its files fit in one block, where the old test put each odd value into a later one. Its author has since added a file of several pieces. Once, each of 65 odd values was also tried in the middle one of three blocks, and all agreed. |
| `HotRegionsTest` | **It is looser, as its line says.** A correction may take 50 s instead of 30, and a group at 0.5 is now left alone. Those are new rules, and the test pins them as tightly as the old. |
| `RollupTest` | **It is looser on when a rollup comes:** after 30 askings instead of 5. It is as strict on answers. |
| `ParallelExportTest` | It is stricter on rows and order. The tests of shared snapshots no longer write files, since `--files` no longer uses those. |
| `CatalogSpaceTest`, `LoadRecordsTest`, `PinsWithoutWritesTest`, `IdleCoresTest`, `AddressesTest`, `BackupTest`, `CommitterElectionTest`, `MergeOrderWriterTest`, `RetiredLogTest`, `ExportEffectsTest`, `ParquetSystemsTest`, `RoundTripsTest`, `TutorialTest`, `StalledRegionTest`, the planted patches | They are as strict. The patches were read, and not run. |
| `MissedCommitTest`, `MonitorTest`, `LeaseRenewalTest`, `HiddenOrderTest`, `ChangingTablesTest`, `LayersTest`, `CrossingsTest`, `TimeBucketsTest`, `SimulationTest` | They are stricter. The simulated committers and `S3LoadTest` were not read line by line. |

**`MissedCommitTest` lost no update when it failed.** The rival's `UPDATE` runs only inside the stand-in keeper. In the old setup, that keeper was never asked in 6 of 6 runs, and row 2 rightly had 100. It was asked, and the row had 101, in all 6 runs with the announcement, and in all 3 with a wait in its place.

**`TurnsTest` is stricter than the test of a slow load in `HealingTest`, which it replaces.** Four of its six tests fail if a load takes no turn. Its committers are simulated, so only `try-turns` covers a slow load's calls between gateways.

**`bench/hot-group` is as strict in its two limits.** It was read, and not run. It differs only in forbidding moves until both first rates are known. The cure then has 180 s, where it had 285 s of traffic.
It no longer shows what a move costs that begins under 400 clients, which is what the default settings do. The old script saw at most 15 s of that. Nor do the first two rates pay for tracing work, which stops while moves are forbidden.

**[The lost label](label-that-was-not-lost.md) can be the script's race.** Each thread of `arrivals` sleeps and then submits without testing the flag again, and `finish` waits only a second for them. A repeat of the experiment gave the same 4 of 600 runs, and 0 with the change below.
The change judges the same writes by the same rules, so it is as strict. That this race caused the one failure remains unproven. The repository has no copy of `stalls`, so whoever runs that script must add this:

    self.sources = [spawn(self.arrivals, kind) for kind in RATES]   # in place of the loop's spawn
    for source in self.sources: source.join()                       # in finish, before its deadline is set

## Not checked

- Nothing ran on separate machines, with S3, or across a forced recovery. `ForkGuard` was only read.
- No search for conflicts took long enough to test a turn of minutes.
- No chain was taken while nodes failed; `faults/cases/try-watchers-and-chains` does that.
