# The promises, checked again

A repeat of the check against the saved list, `../shared/promises/PROMISES.md`, by someone who read the documents and none of the code.
It was made while the fixes were landing, so each run names its commit. **No run was on a commit later than 7c8ee707.** "Held" means only that these runs did not break it.

The saved check gained a *second history*, `check-second`, with the kinds of request and fault that its records lacked: savepoints through a driver, `system.append`,
`READ COMMITTED` transactions that write and then read, delete or swap, retries of definitions, other loads under used labels, commits after replicas died,
backups with a materialised view and the order of rows, time zones, read errors, foreign and old directories of coordinators, and forced recovery.
The first history, its judge and `try-directly` are as they were.

## Findings

1. **The retry of a load that drops a table is refused (P6).** New since 2ac506ec; seen on b2c6389b, and reproduced on 705cfe52. Commit `DROP TABLE IF EXISTS own; DELETE FROM marks`
   under a label, make a table `own` again, and send the load again: 42710, "belongs to another load". Nothing is changed.
2. **A stored commit is answered with 28000 (P4, P17).** New since 2ac506ec; on 705cfe52, in one of six scenes of `try-directly P17` with `NOLOGIN`. The coordinators are paused, a user sends `COMMIT`,
   and another sends `ALTER USER ... NOLOGIN`. When the coordinators go on, the first gets the error, and its 2,000 rows are stored.
3. **psycopg's `raise Rollback()` in a nested block silently loses the outer block (P76).** On every commit tried, in all 52 attempts of runs 10 and 12 that no fault ended. `ROLLBACK TO` is refused,
   the driver only logs that, and the outer block swallows the exception and rolls back. The application sees no error, and PostgreSQL would have stored the outer block's rows.
   No `COMMIT` is sent, so the fix of `rollback-to-savepoint-loses-the-commit` does not reach it.
4. **`settle` exits with 0 just after a coordinator's death (P73).** On 705cfe52. It is `settle-misses-dead-coordinator`, whose fix had not landed.
5. **A stream of one-row commits stalls a cluster of one worker (unconfirmed; P34, P44).** On e96c6ce4, on starved cores, `try-directly P7` made 14,100 of its 19,990 commits in 13 minutes. Then `count(*)` twice gave no answer in 20 s.
   The worker logged that it was wedged, and the controller that "other writers changed the catalog first, 300 times in a row". It was not tried on another commit.

## The runs

All had three cores, mostly shared by two runs, and `-XX:TieredStopAtLevel=1`. The first history is `check run DIR --seed N --seconds S`, with S = 480 in run 1 and 600 in run 9.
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

An earlier `try-directly`, on e96c6ce4, broke P6 by `retry-fails-on-its-own-effect` and `label-retry-of-create-table-as`, which were not yet fixed. It was stopped in P7: finding 5.
Its leftovers starved runs 9 and 10 for their first six minutes, before their clients began. The loads of runs 2 to 8 include those that finding 3 lost.
The judges noticed all 18 spoilings of run 9's record, and all 10 of run 10's. `faults/check`, `beyond-memory` and the cases of `bugs` were not run for this note.

- (a) The known bugs of requests, as far as a run met them: `stale-copy-loses-a-load`, `stale-reads-after-a-write`, `rollback-to-savepoint-loses-the-commit`, `failed-command-has-written`,
  `label-hides-other-statements`, `label-refill-is-dropped`, `label-outlives-a-failed-load`, `retry-fails-on-its-own-effect`, `label-retry-of-create-table-as`,
  `time-zone-at-login-is-ignored`, `restore-shuffles-rows` and `backup-with-view-cannot-be-restored`; and finding 3.
- (b) One transaction that the judge took for an append got 40001, "another transaction deleted from log". That client's nested blocks sometimes delete, and the record did not list a deletion that was to be undone.
  So the check was very probably wrong, but that record cannot prove it. It is now recorded, and run 12 raised no such alarm.

The second history was changed while it was being tried, and nobody else has reviewed it yet:
- Runs 2, 3 and 5 missed bugs that they aimed at. So read errors now meet a table that no cache holds, tiles rest during the episodes that aim at one, and the open transactions commit at once.
- Finding 3 was first charged to P1 and P5, in every later answer, which could have hidden another loss. It is now charged once for each attempt, to P76. Run 10 was judged again so.
- In run 10 no swap committed, since others always wrote to its table and it rightly got 40001. The others now keep away at times, and six swaps committed in run 12.

## Verdicts

From runs 9 to 12. The figures count checks.

| promise | verdict | by what |
|---|---|---|
| P1 | held | first history 124, second history 415; with real power losses. But see finding 3 |
| P2 | held | second history 18, direct 7 |
| P3 | held | first history 348, second history 410 |
| P4 | **broken** | finding 2. Checks: first history 52, second history 410 |
| P5 | held | first history 20, second history 410, direct 2 |
| P6 | **broken** | finding 1. Checks: first history 109, second history 96, direct 7 |
| P7 | held | first history 71, second history 22; the last 20,000 labels were not checked: see finding 5 |
| P8 | held | first history 3, second history 42, direct 10 |
| P9 | held | second history 22, direct 2 |
| P10 | held | first history 42, second history 701; one alarm, which was very probably the check's: see (b) |
| P11 | held | first history 348, second history 502 |
| P12 | held | first history 22, direct 5 |
| P13 | held | first history 87, second history 221 |
| P14 | held | second history 410, direct 2 |
| P15 | held | direct 6 |
| P16 | held | direct 5 |
| P17 | **broken** | finding 2. Checks: first history 32, direct 30 |
| P18 | held | first history 348, second history 410 |
| P19 | held | first history 470, second history 502 |
| P20 | held | first history 341 |
| P21 | held | first history 22 |
| P22 | held | first history 21, second history 8, direct 9 |
| P23 | held | first history 26, second history 97 |
| P24 | held | first history 104 |
| P25 | held | first history 6 |
| P26 | held | first history 14, direct 7 |
| P27 | held | first history 249 |
| P28 | held | first history 91, second history 40 |
| P29 | held | first history 440, second history 72; a sample only: the histories' references. The functions were not swept |
| P30 | held | first history 19 |
| P31 | held | first history 12, second history 422 |
| P32 | held | second history 72, direct 11 |
| P33 | held | first history 874, second history 3,956 |
| P34 | held | first history 432, second history 470; on small tables only. But see finding 5 |
| P35 | not checked | needs a quiet machine |
| P36 | held | first history 35, direct 2 |
| P37 | held | direct 4 |
| P38 | held | direct 6 |
| P39 | held | direct 9 |
| P40 | held | direct 3 |
| P41 | not checked | needs a quiet machine |
| P42 | held | direct 8; the numbers of connections were not tried |
| P43 | held | first history 7 |
| P44 | held | first history 13, second history 29, direct 1; healing took up to 137 s on starved cores. But see finding 5 |
| P45 | held | first history 1, second history 1; two power losses of all workers, and kills of all nodes; no power loss of coordinators |
| P46 | held | first history 59 |
| P47 | held | direct 4 |
| P48 | held | second history 6; empty and old disks, and read errors; no damaged bytes |
| P49 | held | second history 1; a coordinator's directory only |
| P50 | held | second history 54; two forced recoveries |
| P51 | held | first history 76, second history 29; a full disk, failing reads, and a gateway's hung disk; no worker's hung or read-only disk |
| P52 | not checked | only `faults/check` damages scratch files |
| P53 | not checked | run 9 ended before its rolling restart |
| P54 | not checked | only `faults/check` drops a lost tile's tables |
| P55 | held | first history 1 |
| P56 | held | first history 5; `--host-label` was not tried |
| P57 | held | second history: three coordinators were replaced by empty ones, two of them while the others ran |
| P58 | held | first history 15, second history 35 |
| P59 | held | first history 14, second history 24, direct 8 |
| P60 | held | direct 7 |
| P61 | held | direct 6; a backup of release 0.1 only; no directory |
| P62 | held | direct 2 |
| P63 | held | direct 5 |
| P64 | held | direct 5 |
| P65 | held | direct 5 |
| P66 | held | direct 2 |
| P67 | held | direct 5 |
| P68 | held | direct 3 |
| P69 | held | direct 6 |
| P70 | held | direct 2 |
| P71 | held | direct 3; `test` was not run |
| P72 | held | direct 5 |
| P73 | **broken** | finding 4. Checks: direct 3 |
| P74 | held | direct 7 |
| P75 | held | direct 9; on healthy nodes |
| P76 | **broken** | finding 3. Checks: second history 101, direct 10 |
