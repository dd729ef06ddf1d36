# The promises, checked again

A repeat of the check against the saved list, `../shared/promises/PROMISES.md`, from the documents and none of the code.
It was made while the fixes were landing, so each run names its commit. **No run was on a commit later than 2eb000f9**; 10158eb7 came too late. "Held" means only that these runs did not break it.

The saved check gained a *second history*, `check-second`, with the kinds of request and fault that its records lacked: savepoints through a driver, `system.append`,
`READ COMMITTED` transactions that write and then read, delete or swap, retries of definitions, other loads under used labels, commits after replicas died,
backups with a materialised view and the order of rows, time zones, read errors, foreign and old directories of coordinators, and forced recovery.
The first history, its judge and `try-directly` are as they were.

## Findings

| finding | latest state |
|--:|---|
| 1 | gone on 2eb000f9: 6 of 6 retries were right (run 16) |
| 2 | did not recur on 2eb000f9 (run 18). That is one try at a race |
| 3 | gone on 2eb000f9: 28 of 28 nested blocks in run 16, and 14 in run 17, stored what PostgreSQL would |
| 4 | gone on 641f1247 (run 14) |
| 5 | did not recur on 641f1247 (run 15), but that made only about 10 commits a second, against 18 when it stalled |
| 6 | **open** on 2eb000f9 |

1. **The retry of a load that drops a table is refused (P6).** New since 2ac506ec; seen on b2c6389b, and reproduced on 705cfe52. Commit `DROP TABLE IF EXISTS own; DELETE FROM marks`
   under a label, make a table `own` again, and send the load again: 42710, "belongs to another load". Nothing is changed.
2. **A stored commit is answered with 28000 (P4, P17).** New since 2ac506ec; on 705cfe52, in one of six scenes of `try-directly P17` with `NOLOGIN`. The coordinators are paused, a user sends `COMMIT`,
   and another sends `ALTER USER ... NOLOGIN`. When the coordinators go on, the first gets the error, and its 2,000 rows are stored.
3. **psycopg's `raise Rollback()` in a nested block silently loses the outer block (P76).** On every commit tried, in all 52 attempts of runs 10 and 12 that no fault ended. `ROLLBACK TO` is refused,
   the driver only logs that, and the outer block swallows the exception and rolls back. The application sees no error, and PostgreSQL would have stored the outer block's rows.
   No `COMMIT` is sent, so the fix of `rollback-to-savepoint-loses-the-commit` does not reach it.
4. **`settle` exits with 0 just after a coordinator's death (P73).** On 705cfe52. It is `settle-misses-dead-coordinator`, whose fix had not landed.
5. **A stream of one-row commits stalls a cluster of one worker (unconfirmed; P34, P44).** On e96c6ce4, on starved cores, `try-directly P7` made 14,100 of its 19,990 commits in 13 minutes. Then `count(*)` twice gave no answer in 20 s.
   The worker logged that it was wedged, and the controller that "other writers changed the catalog first, 300 times in a row". See run 15.
6. **A `DROP TABLE` that is alone in its transaction ignores its label (P6, if that counts as a load).** The same on 2ac506ec and 2eb000f9. It leaves no row in `system.loads`.
   Sent again, it gets 42P01; and if a table of that name was made since, it drops that one. A lone `TRUNCATE`, and a `DROP` beside an `INSERT` or `DELETE`, are retried rightly.
   `clients.md` gives the label to a transaction that "adds or removes rows", and none to an "other definition". It does not say which of them a `DROP` is.

## The runs

All had three cores, mostly shared by two runs, and `-XX:TieredStopAtLevel=1`. The first history is `check run DIR --seed N --seconds S`, with S = 480 in run 1, 600 in run 9, 660 in run 13 and 380 in run 19; the last two chose their `--episodes`.
The second is `check-second run DIR --seed N --episodes ...`. Runs 2 to 7 show that it notices the known bugs; they had `--patience` 90 to 150.

| run | commit | history, seed | episodes | seconds | faults | answers | loads stored | verdict |
|--:|---|---|---|--:|--:|--:|--:|---|
| 1 | 2ac506ec | first, 3101 | all | 609 | 22 | 809 | 379 | **failed**: P19 (`stale-reads-after-a-write`), and P6 (42710 for a retry that drops, makes and fills a table) |
| 2 | 2ac506ec | second, 3111 | one replica, lost tile, read errors | 190 | 3 | 67 | 164 | **failed**: (a), and P22 (`append-while-a-tile-is-lost`) |
| 3 | 2ac506ec | second, 3112 | one replica, wipes, read errors | 306 | 5 | 80 | 271 | **failed**: (a), and P48 (`passing-read-errors-lose-a-table`) |
| 4 | 2ac506ec | second, 3113 | foreign coordinator | 282 | 2 | 4 | 12 | **failed**: (a), and P49 (`foreign-coordinator-replaces-the-catalog`) |
| 5 | 2ac506ec | second, 3114 | one replica, wipes | 178 | 4 | 95 | 245 | **failed**: (a) |
| 6 | 2ac506ec | second, 3115 | old coordinator, both forced recoveries | 407 | 10 | 103 | 340 | **failed**: (a), and P50 (`forced-recovery-loses-older-loads`) |
| 7 | 2ac506ec | second, 3116 | one replica | 106 | 1 | 40 | 78 | **failed**: (a), and P2 (`commit-with-one-replica-left`) |
| 8 | e96c6ce4 | second, 3121 | read errors, power loss, one worker | 273 | 5 | 77 | 211 | **failed**: (a), less the zones and restores, which were fixed by then |
| 9 | b2c6389b | first, 3132 | the first 12 of 16 | 1,004 | 13 | 440 | 122 | **failed**: finding 1, three times |
| 10 | b2c6389b | second, 3131 | all 13 | 1,479 | 27 | 278 | 662 | **failed**: finding 3, and (b) |
| 11 | 705cfe52 | `try-directly`, all but P7 | | | | | | **failed**: findings 2 and 4 |
| 12 | 7c8ee707 | second, 3141 | one worker twice, one replica, a coordinator | 396 | 4 | 132 | 285 | **failed**: finding 3 |
| 13 | 641f1247 | first, 3201 | all 12 kinds | 786 | 22 | 842 | 299 | passed |
| 14 | 641f1247 | `try-directly P73` | | | | | | passed |
| 15 | 641f1247 | `try-directly P7` | | | | | | passed, in 37 minutes |
| 16 | 2eb000f9 | findings 1 and 3, with variants | | | | | | **failed** in 2 of 36 cases: finding 6 |
| 17 | 2eb000f9 | second, 3211 | one worker, one replica, old coordinator, lost tile | 726 | 5 | 134 | 240 | passed |
| 18 | 2eb000f9 | `try-directly P17` | | | | | | passed |
| 19 | 2eb000f9 | first, 3212 | one worker, a coordinator, dead links, a gateway, lost tile | 634 | 6 | 197 | 57 | passed |
| 20 | 2eb000f9 | second, 3213 | forced recovery with loss | 339 | 7 | 35 | 60 | passed |

An earlier `try-directly`, on e96c6ce4, broke P6 by `retry-fails-on-its-own-effect` and `label-retry-of-create-table-as`, which were not yet fixed. It was stopped in P7: finding 5.
Its leftovers starved runs 9 and 10 for their first six minutes, before their clients began. The loads of runs 2 to 8 include those that finding 3 lost.
The judges noticed all 18 spoilings of run 9's record, and all 10 of run 10's. `faults/check`, `beyond-memory` and the cases of `bugs` were not run for this note.
Runs 13 to 20 had about half of their cores' time, and runs 14 to 20 shared three cores, so run 17 played only 4 of its 12 episodes in its 600 s. A second copy of run 15, on a memory disk, was no faster and was stopped after 316 commits.

- (a) The known bugs of requests, as far as a run met them: `stale-copy-loses-a-load`, `stale-reads-after-a-write`, `rollback-to-savepoint-loses-the-commit`, `failed-command-has-written`,
  `label-hides-other-statements`, `label-refill-is-dropped`, `label-outlives-a-failed-load`, `retry-fails-on-its-own-effect`, `label-retry-of-create-table-as`,
  `time-zone-at-login-is-ignored`, `restore-shuffles-rows` and `backup-with-view-cannot-be-restored`; and finding 3.
- (b) One transaction that the judge took for an append got 40001, "another transaction deleted from log". That client's nested blocks sometimes delete, and the record did not list a deletion that was to be undone.
  So the check was very probably wrong, but that record cannot prove it. It is now recorded, and run 12 raised no such alarm.

The second history was changed while it was being tried:
- Runs 2, 3 and 5 missed bugs that they aimed at. So read errors now meet a table that no cache holds, tiles rest during the episodes that aim at one, and the open transactions commit at once.
- Finding 3 was first charged to P1 and P5, in every later answer, which could have hidden another loss. It is now charged once for each attempt, to P76. Run 10 was judged again so.
- In run 10 no swap committed, since others always wrote to its table and it rightly got 40001. The others now keep away at times, and six swaps committed in run 12.

A separate reading of these additions found that the first history, its judge and the trials demand what they did. The second judge is lenient in two places: it accepts 0A000, 25P02 and 40000 for
`ROLLBACK TO`, which now works, and 40001 for a transaction whose only `DELETE` was undone. Runs 17 and 20 needed neither excuse.

## Verdicts

Each is from the latest commit on which the promise was checked. The figures count checks.

| promise | verdict | commit | by what |
|---|---|---|---|
| P1 | held | 2eb000f9 | run 17: 136, run 19: 59, run 20: 37; with real power losses |
| P2 | held | 2eb000f9 | run 17: 7 |
| P3 | held | 2eb000f9 | run 17: 134, run 19: 152, run 20: 35 |
| P4 | held | 2eb000f9 | run 17: 134, run 19: 40, run 20: 35; finding 2 did not recur |
| P5 | held | 2eb000f9 | run 17: 134, run 19: 16, run 20: 35; as to atomicity. `ROLLBACK TO` now goes back to its savepoint, where the list says that it aborts the load |
| P6 | held | 2eb000f9 | run 17: 23, run 19: 55, run 20: 5; finding 1 is gone (run 16). **But see finding 6** |
| P7 | held | 2eb000f9 | run 17: 6, run 19: 47; on 641f1247 a label was known after 19,990 more loads (run 15) |
| P8 | held | 2eb000f9 | run 17: 8, run 19: 2, run 20: 3 |
| P9 | held | 2eb000f9 | run 17: 6 |
| P10 | held | 2eb000f9 | run 17: 216, run 19: 53, run 20: 90 |
| P11 | held | 2eb000f9 | run 17: 154, run 19: 152, run 20: 40 |
| P12 | held | 2eb000f9 | run 19: 12 |
| P13 | held | 2eb000f9 | run 17: 4, run 19: 23 |
| P14 | held | 2eb000f9 | run 17: 134, run 20: 35 |
| P15 | held | 705cfe52 | run 11: 6 |
| P16 | held | 705cfe52 | run 11: 5 |
| P17 | held | 2eb000f9 | run 18: 30, run 19: 11; finding 2 did not recur, but it was a race that showed in one scene of six |
| P18 | held | 2eb000f9 | run 17: 134, run 19: 152, run 20: 35 |
| P19 | held | 2eb000f9 | run 17: 154, run 19: 209, run 20: 40 |
| P20 | held | 2eb000f9 | run 19: 145 |
| P21 | held | 2eb000f9 | run 19: 7 |
| P22 | held | 2eb000f9 | run 17: 8, run 19: 4 |
| P23 | held | 2eb000f9 | run 17: 29, run 19: 11, run 20: 5 |
| P24 | held | 2eb000f9 | run 19: 52 |
| P25 | held | 2eb000f9 | run 19: 1 |
| P26 | held | 2eb000f9 | run 19: 3 |
| P27 | held | 2eb000f9 | run 19: 110 |
| P28 | held | 2eb000f9 | run 17: 2, run 19: 21 |
| P29 | held | 2eb000f9 | run 17: 26; a sample only; the functions were not swept |
| P30 | held | 2eb000f9 | run 19: 6 |
| P31 | held | 2eb000f9 | run 17: 140, run 19: 4, run 20: 41 |
| P32 | held | 2eb000f9 | run 17: 26 |
| P33 | held | 2eb000f9 | run 17: 911, run 19: 500, run 20: 454 |
| P34 | held | 2eb000f9 | run 17: 151, run 19: 242, run 20: 50; on small tables only |
| P35 | not checked | | needs a quiet machine |
| P36 | held | 2eb000f9 | run 19: 14 |
| P37 | held | 705cfe52 | run 11: 4 |
| P38 | held | 705cfe52 | run 11: 6 |
| P39 | held | 705cfe52 | run 11: 9 |
| P40 | held | 705cfe52 | run 11: 3 |
| P41 | not checked | | needs a quiet machine |
| P42 | held | 705cfe52 | run 11: 8; the numbers of connections were not tried |
| P43 | held | 2eb000f9 | run 19: 4 |
| P44 | held | 2eb000f9 | run 17: 7, run 19: 8, run 20: 3; healing took up to 115 s on starved cores |
| P45 | held | 641f1247 | run 13: 2; a power loss of all nodes, and three kills or power losses while all started |
| P46 | held | 2eb000f9 | run 19: 34 |
| P47 | held | 705cfe52 | run 11: 4 |
| P48 | held | 2eb000f9 | run 17: 2; a coordinator's old disk; workers' empty disks and read errors last on b2c6389b; no damaged bytes |
| P49 | held | b2c6389b | run 10: 1; a coordinator's directory only |
| P50 | held | 2eb000f9 | run 20: 28; one forced recovery, with loss; one without loss last on b2c6389b |
| P51 | held | 2eb000f9 | run 17: 6; a worker's hung disk; a full one on 641f1247; no read-only one |
| P52 | not checked | | only `faults/check` damages scratch files |
| P53 | held | 641f1247 | run 13: 531; two rolling restarts, of seven workers and one coordinator in all |
| P54 | not checked | | only `faults/check` drops a lost tile's tables |
| P55 | held | 2eb000f9 | run 19: 1 |
| P56 | held | 2eb000f9 | run 19: 1; `--host-label` was not tried |
| P57 | held | b2c6389b | run 10: three coordinators were replaced by empty ones, two of them while the others ran |
| P58 | held | 2eb000f9 | run 17: 14, run 19: 10, run 20: 10 |
| P59 | held | 2eb000f9 | run 17: 12, run 19: 6, run 20: 12 |
| P60 | held | 705cfe52 | run 11: 7 |
| P61 | held | 705cfe52 | run 11: 6; a backup of release 0.1 only; no directory |
| P62 | held | 705cfe52 | run 11: 2 |
| P63 | held | 705cfe52 | run 11: 5 |
| P64 | held | 705cfe52 | run 11: 5 |
| P65 | held | 705cfe52 | run 11: 5 |
| P66 | held | 705cfe52 | run 11: 2 |
| P67 | held | 705cfe52 | run 11: 5 |
| P68 | held | 705cfe52 | run 11: 3 |
| P69 | held | 705cfe52 | run 11: 6 |
| P70 | held | 705cfe52 | run 11: 2 |
| P71 | held | 705cfe52 | run 11: 3; `test` was not run |
| P72 | held | 705cfe52 | run 11: 5 |
| P73 | held | 641f1247 | run 14: 3; finding 4 is gone |
| P74 | held | 705cfe52 | run 11: 7 |
| P75 | held | 705cfe52 | run 11: 9; on healthy nodes |
| P76 | held | 2eb000f9 | run 17: 37, run 20: 9; savepoints through psycopg: finding 3 is gone. The other clients last on 705cfe52 |

## The repository's own fault check

These runs were not independent. The machine lost 30 to 60% of its processor time to others throughout. No limit, workload or seed was changed.

`faults/short` failed three times in `disk_hangs`: a large grouping, two of which run at once, took over 180 s without the sick worker. Each time the test suite ran beside it.

| commit | beside it | the grouping alone, before the fault | the two, with the disk hung | result |
|---|---|--:|---|---|
| b0dcf851 | the test suite | 59 s | both over 180 s | failed |
| 10158eb7 | the test suite | 46 s | 159 s, over 180 s | failed |
| 10158eb7 | the suite and the next row | 80 s | both over 180 s | failed |
| 2ac506ec | the suite and the row above | 87 s | 132 s, 167 s | not stuck |
| 10158eb7 | one test class, at first | 39 s | 112 s, 117 s | both passes passed |

Without a fault the query costs the two builds about the same processor time (18 to 21 s, and 16 to 21 s). So starvation is the likely cause, but the one pass does not exclude
that the fixes made this query slower while a disk hangs. The first run also showed a reservation that failed with 40001, which 10158eb7 mends.

`faults/check --seed 4401 --upgrade-from` failed once, with 55000 in place of 40001. d3df2ed7 mends that. It was run again from b587c5f, on three cores that builds and other clusters used too:

| build | how far | outcome |
|---|---|---|
| 7d0f4b72 | stopped after 49 minutes, in the 15th episode | the upgrade passed, and no answer or load was wrong. But it **failed**: four requests were silent for 180 s, and `system.rebalance()` was stuck as long in `controller_is_cut_off` |
| 64c0cf2c | stopped after the upgrade | no violation |

In the first, moves went on finishing, in 57 to 103 s each, while up to three other clusters shared the cores; and one of the four was a restarted gateway's first listing of `system.loads`, which reads the records one by one.
So starvation is the likely cause, but that is not shown. No run has played all the episodes.
