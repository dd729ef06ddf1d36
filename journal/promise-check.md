# The promises, checked again

Repeats of the check against the saved list, `../shared/promises/PROMISES.md`, from the documents and none of the code. Every node is a process of its own.
Each run names its commit. "Held" means only that these runs did not break it.

Beside the saved check's *first history* and `try-directly` there is a *second history*, `check-second`, with the requests and faults behind the known bugs: savepoints through a driver,
`system.append`, `READ COMMITTED` transactions that write and then read, delete or swap, retries and other loads under used labels, time zones, backups with a view,
commits after replicas died, read errors, foreign and old directories of coordinators, and forced recovery.

## At 14659133 and the commits after it

These runs followed overlapping epochs, epochs that leave slow third replicas behind, spools that are sent as they are, the separate record of rows that have moved away, and a new rule for a restricted role's past.
Their author wrote none of that code. Each run used a checkout of its own commit, on a machine with two to four times as much work as cores. **No run lost an acknowledged row or gave a wrong answer.**

| run | commit | what | history | seed | faults | answers | loads stored | verdict |
|--:|---|---|---|--:|--:|--:|--:|---|
| 126 | 14659133 | feed with editors on ext4: the committer is killed, paused, cut off and unheard; a power loss, a hung and a wiped disk, kills during a drain, all nodes die | a day | 9401 | 17 | 12,311 | 9,150 | passed |
| 127 | 14659133 | `--tls --backups`: a new worker, a storm, one replica left | a day | 9402 | 14 | 1,150 | 308 | passed. Three backups were restored |
| 128 | d71e70e9 | feed with editors on ext4 and **ten workers**: two power losses, a drain, a new worker, a hung and an old disk, a torn log, a killed committer | 20 s | 9403 | 13 | 16,647 | 13,347 | passed |
| 129 | d71e70e9 | `faults/check --atlas`, upgraded from cab2c210 with eight kills during the migration; a new worker, a storm | a day | 9404 | 17 | 20,902 | 456 | passed |
| 130 | 8a6586ca | first history, `--seconds 420` | a day | 9405 | 30 | 1,303 | 1,011 | **failed** P55: (a). Its other 37 promises held |
| 131 | 8a6586ca | first history, `--seconds 100` | none | 9405 | 9 | 336 | 251 | passed, P55 included |
| | d71e70e9 | the simulation, on new seeds from 940000 | | 941691 | | | | **failed** on this seed, after about 1,700 had passed: (b) |

- (a) Files were kept after all tables were dropped. I had left history at its default of a day, under which the manual says that they are kept. The saved check is older than history, and needs `GEOQUILT_HISTORY=0`, as in run 121.
  Run 131 had that setting, but only the first nine faults, so P55 has no verdict after the others.
- (b) "Replicas were not repaired or garbage stayed". Every replica is complete and no answer is wrong, but one worker keeps a part that the latest version does not read, even after 1,200 simulated seconds. **The cause was not found, and it is not mended.**
  To replay it, run `SimulationTest` at 8a6586ca with `-Dsimulation.first=941691 -Dsimulation.seeds=1`. From 29e84953 on, a seed makes other random choices.

An epoch leaves a tenth of the workers behind, rounded down. The checks have fewer than ten workers by default, and the simulation has five, so only run 128 could meet that code. Repeat it with `faults/feed --workers 10`.
The feeds reached about 25 loads a second, and their records do not show how many epochs overlapped or left a replica behind.
No run had `--large` or `--fieldwork`, so no spool was damaged on its way. `try-directly` was not run.

| | promise | verdict |
|---|---|---|
| P78, P79 | A second change of a row waits. It gets 40001 only where a lock was lost, and no update is lost | held for 717 transfers in runs 126 and 128. Eleven more got 40001, each during a committer's fault or within 4 s of its end |
| P85 to P92, P97, P98 | The promises of feeds, named snapshots and added columns | held in runs 126 and 128 |
| P96 | An earlier version reads as it did. **Now weaker:** a role under a policy sees only the past rows that it can still see today | held in runs 126 to 129; policies only in runs 127 and 129. Reading through a view was not checked |
| P102 | Loads in overlapping epochs have every guarantee of a load | held in runs 126 and 128 |
| P103 | An acknowledged load survives a power loss, though its epoch did not wait for the third replica | held in run 128 |
| P104 | A write that the workers do is one load, also when its rows are stored where they lie | held in runs 127 and 129, on small tables |
| P105 | Rows that have moved away and copied borders change no answer | held in runs 126 to 129, each of which moved tiles under queries |

### Changed tests, reviewed

- **The check of history** (`past.py`) is as strict for the new rule as it was for the old. Every read is still compared in full with what a client saw at that version, and the visitor must see exactly the even rows that remain.
  Its weak point is that the engine's own `ctid` says which rows remain. So the visitor's counts in `rings` were once compared with a model of the statements, and all 14 of run 127 agreed.
  No spoiling tried the new rule. Two now do, and the judge noticed all 18 in run 127's record.
- **The feed's excuse for 40001 was wider than the manual.** The manual lets a lock be lost when the gateway that keeps the locks changes or is out of reach. A minute is right for that, since a gateway that did not answer is passed over for up to a minute,
  and its return is another change. But the judge also excused the minute after faults of workers alone. It now excuses only episodes that harm a gateway or a coordinator, and runs 126 and 128 pass under that rule too.
  Episodes follow each other within seconds, so put the workers' episodes first in a run that is to test locks.
- **`PlacementBenchmarkTest`** is weaker than it was, and that is acceptable. It is no fault test, and no document promises fewer cut shapes than Hilbert ranges give.
  [The trade](dense-areas.md) is recorded: 0.73% of the parcels are cut against 0.63%, under a limit of 0.79%. The test's name still says "fewer shapes", which holds only for burns and reserves.
- **The simulation's referee** is unchanged, as are its 2,000 seeds. Its committers now overlap epochs. It covers less in three ways: a committer restarts only while no epoch is in flight, a committer reads the members without delay,
  and the default suite replays 3 seeds in place of 20. It still caught all seven planted bugs of epochs, quorums and spools that were tried at d71e70e9. Later changes only add cases, and demand that some epochs overlapped.

## At 74679f20 and the commits after it

These runs followed history, row locks, `ADD COLUMN` without a copy, stored join indexes and warm-ups. Their author wrote none of that code, but did write the mend of (b).
The machine had three to five times as much work as cores, and the nodes ran with `-XX:TieredStopAtLevel=1`. **No run lost an acknowledged row or gave a wrong answer.**

`faults/feed --editors` adds three kinds of client to the dense feed. One reads the fed tables again at earlier versions and named snapshots. One adds columns to them, and looks for a row without the default.
Three move amounts among three rows in `READ COMMITTED` blocks. The judge noticed all 13 spoilings of run 120.

| run | commit | what | history | seed | faults | answers | loads stored | verdict |
|--:|---|---|---|--:|--:|--:|--:|---|
| 119 | 74679f20 | feed on ext4: a killed committer, a power loss, kills during a drain, an old disk, a paused leader | a day | 9301 | 8 | 8,036 | 7,461 | passed |
| 120 | 74679f20 | feed with editors on ext4: the like, with a wiped disk, a new worker and a torn log | 20 s | 9302 | 11 | 6,564 | 5,422 | **failed** by the new check's mistake: (a) |
| 121 | 74679f20 | first history, `--seconds 420` | none | 9303 | 23 | 834 | 494 | passed |
| 122 | 24d66966 | `faults/check --atlas`, upgraded from cab2c210; a storm, a crash of all, a coordinator's damaged disk | a day | 9304 | 21 | 8,926 | 416 | **failed**: (b), twice |
| 123 | 24d66966 | `--tls --backups`; coordinators' old disks and logs, a storm, a tile gone for good | a day | 9305 | 19 | 783 | 210 | **failed**: (b). One backup was restored; five were cut off by faults |
| 124 | 446448bd | feed with editors: leaders and committers fail, all nodes die | a day | 9306 | 10 | 16,292 | 13,607 | **failed** by the new check's mistake: (c) |
| 125 | 446448bd | by hand: a worker is killed during a `load` of two million rows with quoted line breaks; then four restarts on sound, flipped, swapped and cut index files | a day | 9307 | 5 | 25 | 1 | passed |

- (a) Two transfers got 40001 while no gateway was harmed. The committer had changed, once when it came back and once after workers had restarted, and the manual says that locks are lost then.
  The judge now allows that for a minute after such an episode. Since 8c0b4c61 a failed epoch no longer moves the locks.
- (b) [A session got another's cancellation](bugs/session-gets-anothers-cancellation.md), which breaks P33. 446448bd mends the cause that was found.
- (c) One editor used a connection that had died with all nodes, an episode earlier. Editors now connect anew for each request.

| | promise | verdict |
|---|---|---|
| P32 | What Geoquilt lacks is refused. Schemas and upserts are no longer among it | the saved trial still wants them refused, and was not run |
| P36 | A temporary table is its session's own, and hides a lasting table of its name | its privacy held in run 121. The saved trial still wants the hiding refused |
| P55 | Space comes back once history has expired | held in runs 121 and 123 |
| P78, P79 | A second change of a row waits for the first. It gets 40001 only where a lock was lost, and no update is lost (clients) | held for 568 transfers in runs 120 and 124; 20 more got 40001 |
| P96 | An earlier version reads as it did, under today's rights, and a restored table has its rows (history) | held for 343 reads in runs 120 and 122 to 124 |
| P97 | A named snapshot outlasts history (history) | held in run 120 |
| P98 | `ADD COLUMN` copies nothing, and every row has the default. A write beside it may get 40001 (storage) | held for 32 columns in runs 120 and 124, which cost about 15 writes a 40001 each. The copying was not measured |
| P99 | A stored join index or a warm-up changes no answer (storage) | held in runs 122 and 125. Neither shows which queries used a stored index |
| P100 | A CSV file that is parsed on many cores, and merged once for three mirrors, is one whole load | held in run 125 |
| P101 | A silent catalog leader stalls statements for a few seconds (failures) | the answers were right in runs 119, 123 and 124. The stall was not timed |

## At 7491abcc and d9d7895c

By someone who wrote none of the code, after group commit, the workers' log, local merges, groups of mirrors, upserts and the read index had landed.
The machine had six to ten times as much work as cores, and the histories' nodes ran with `-XX:TieredStopAtLevel=1`. **No run lost an acknowledged row or gave a wrong answer.** Two faults were found, (c) and (d), and neither was mended in those commits.

The older checks store less than one load a second here, which hardly tries an epoch. So there is a new one, the *dense feed*:

    faults/feed run DIR --seed N                            # every episode, in the seed's order
    faults/feed run DIR --seed N --workers 7 --block-disks  # workers on ext4, which can hang and lose power
    faults/feed spoil DIR                                   # spoils a record in nine ways; the judge must notice each

Its 43 writers use four gateways. They send labelled, numbered and keyed loads, transactions on two tables, upserts, `MERGE` and corrections by id. Four pairs race for every label, number or key, and four writers
add to shared counters. Each acknowledged load but a counter's is read back by id at another gateway. Every row names its attempt, so a stored attempt that was reported as refused would show.
Readers hold snapshots for up to 45 s, and join the points to squares under changing filters. In run 113, the gateways logged 12,091 loads in 1,397 versions, and up to 32 in one.

| run | commit | what | seed | faults | answers | loads stored | verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 110 | 7491abcc | first history, `--seconds 420` | 9201 | 16 | 477 | 223 | passed. The time was up before its rolling restart |
| 111 | 7491abcc | `faults/check --atlas`, four workers, upgraded from cab2c210, then a storm | 9202 | 17 | 4,019 | 175 | passed |
| 112 | 7491abcc | `faults/check` | 9203 | 35 | 611 | 246 | no violation, but **cut short** for lack of time, in its third storm |
| 113 | 7491abcc | dense feed, without `disk_hangs` and `move_is_interrupted`, and with no filter in the joins | 9204 | 19 | 14,161 | 12,090 | passed: (a), (b) |
| 114 | 7491abcc | dense feed on ext4: three power losses of all workers; a hung, a wiped and a torn disk; a killed and an unheard sender | 9205 | 10 | 4,109 | 3,693 | passed. The judge noticed all nine spoilings |
| 115 | d9d7895c | dense feed on ext4: restarts during two drains, a paused sender, a power loss, an old disk, two workers at once | 9206 | 11 | 4,176 | 3,268 | passed, but **too slow**: (c) |
| 116 | d9d7895c | `faults/check --tls --backups`, with reused labels | 9207 | 4 | 509 | 148 | **failed**: (d). It was judged in its second episode, when two backups had been restored |
| 117 | d9d7895c | `try-directly` | | | | | **cut short** after P39. 16 held; P32 and P36 failed, since they want refusals of what are now features, `ON CONFLICT` among them |
| 118 | d9d7895c | dense feed: the committer is paused, killed, unheard and cut off | 9208 | 11 | 3,058 | 2,810 | passed |

For the dense feed, the loads are those that were acknowledged.

- (a) Two mistakes were the new check's own. Its first start crashed before any write. Its judge at first took the answer to `COMMIT` for a query's; that was mended while the run went on.
- (b) I took `coordinator-1`'s gateway for the committer, since the manual said "the first, by name". The logs showed that `gateway-1` commits, as shorter names come first. So runs 113 to 115 harmed a sender,
  by the episodes that are now named `sender_*`. Only run 118 aimed at the committer.
- (c) Queries that were running when all workers lost power were sent to sandboxes, and were refused there for "too many tasks" again and again. Three lookups by id took 114 to 172 s,
  with up to 1,992 retries, and a `MERGE` 158 s. Other queries were answered again after about 55 s. Two more workers were restarted meanwhile. The answers were right.
- (d) Before any fault, a connected client's transfer got 57014, "connection to client lost". Another client of that gateway had hung up 0.8 s earlier, in a write to another table.
  So one session seems to have got another's cancellation. `SnapshotPins` and `CombinedDraws` hand one caller's exception to all who wait, but I have not shown that either is the cause.
- Only about 20 loads a second were reached, a tenth of Peak's. Healing took up to 108 s in `faults/check`, which says little on this machine.
- Workers logged "wedged" for up to 5 s with no fault of their own, probably because they were starved. No query failed for it.

| promises | verdict |
|---|---|
| P1, P3 to P8, P10 to P13, P17 to P28, P30, P31, P34, P36, P43 to P46, P51, P55, P56, P58, P59 | held in run 110 |
| P33 | **broken** in run 116 |
| P29, P77, P80 | held in runs 111 and 112. Run 111's Atlas answers are cab2c210's |
| P48 | held for workers' empty and old disks, in runs 112 to 114 |
| P2, P9, P14 to P16, P37 to P39 | held in run 117 |
| the answer within 90 s | **missed** in run 115 |
| all others up to P84 | no verdict. No run had `--large`, `--fieldwork`, a rolling restart or a forced recovery |

### What the documents have newly promised

| | promise | verdict |
|---|---|---|
| P85 | A load in an epoch has every guarantee of a load, and a duplicate key or a used label fails only its own load (feeds) | held in runs 113 to 115 |
| P86 | A producer's number loads once, and `system.producers` is as of the snapshot (feeds) | held in the same runs. Skipped numbers, the limit of 10,000, `forget_producer` and backups were not checked |
| P87 | If the committer dies or is silent, clients of other gateways only wait (feeds) | held in run 118 when it was killed or paused. When it was cut off, only the answers were judged, and they were right |
| P88 | The workers' logs survive a power loss, and a torn or damaged record is copied from another replica (feeds) | held in runs 113 to 115 |
| P89 | After any error but 08007 or a lost connection, nothing is stored (clients) | held for over 1,000 writes that got 58000 |
| P90 | Conflicting upserts are run again, and each counts once (clients) | held for over 1,000 increments, by the values of `RETURNING`. The dense feed has no conflicting blocks |
| P91 | Merges on workers, moves and repairs change no snapshot, old or new (storage) | held in runs 113 to 115 |
| P92 | A lookup by id, at any gateway, sees every acknowledged load (sql; guarantees) | held for over 18,000 lookups |
| P93 | Hedges, rollups and rims change no answer (dispatch; architecture) | no answer was wrong, but the records do not show which queries used them |
| P94 | An acknowledged grant or policy holds, and a committed change has its audit record (privileges) | run 112 had no violation |
| P95 | A tile on its last replica is repaired at once, a cutover pauses no load, and overload fails no writer | not timed. No write failed during a drain or a growth alone |

## At cf9ddddd and the commits after it

By someone who wrote none of the code, on eight cores of a machine with three times as much work as cores. **No run lost an acknowledged row or gave a wrong answer.** The second history was not run.

| run | commit | what | seed | seconds | faults | answers | loads stored | verdict |
|--:|---|---|--:|--:|--:|--:|--:|---|
| 100 | cf9ddddd | first history | 8101 | 650 | 23 | 950 | 521 | passed, after (a) |
| 101 | cf9ddddd | `try-directly` | | | | | | 37 held; **3 failed**: (b), (c) |
| 102 | cf9ddddd | `faults/check --atlas`, upgraded from cab2c210, with reused labels | 8102 | 788 | 20 | 10,756 | 374 | passed |
| 103 | cf9ddddd, 6af50f13 | `--tls --backups`, with the new clients and a rolling restart | 8103 | 542 | 17 | 888 | 230 | **failed** by the check's own mistake: (d). Five backups were restored |
| 104 | f7404dd3 | upgraded from cab2c210; one replica left; a tile gone for good | 8104 | 547 | 23 | 1,092 | 241 | passed: (e) |
| 105 | 0d9953ec | `--atlas`, with the new joins and filters | 8105 | 315 | 11 | 4,610 | 147 | passed |
| 106 | 0d9953ec | upgraded from b587c5f, with a load half done | 8106 | 266 | 9 | 566 | 115 | passed. That load was refused, and none of its rows showed |
| 107 | 1a343cb2 | `try-directly P62` | | | | | | held |
| 108 | 1a343cb2 | `--atlas`, upgraded from cab2c210, so the new joins and filters must give that release's answers | 8107 | 608 | 9 | 4,331 | 124 | passed |
| 109 | 1a343cb2 | the second pass of `faults/short`, on the same cores as run 108 | 1 | | | 2,144 | | **failed** (P28, P33, P51): (f). Its other two episodes held. It was not repeated |

- (a) The saved judge stopped with a `TypeError`, since a backup's manifest now lists each label as an object. The same record was judged with each object replaced by its `label`.
- (b) P32 wants `CREATE SCHEMA` refused, and P36 a temporary table that hides another. Both are features now. Their other checks held, and `TemporaryTablesTest` asserts the hiding.
- (c) The trial of P62 met the table of P7's trial, because both use one directory. Run 107 is that trial alone.
- (d) The new client sent `DELETE ... RETURNING`, which is documented as refused. All 47 violations were that 0A000. I also rebased the checkout during this run, so nodes of two builds were mixed after the crash of all.
  Its healing took 112 s: 45 s until the nodes were built and serving, and the rest among cold nodes whose queries took 10 s.
- (e) My first half-done load sent only one machine of two, and so never got past its sample; the commands that were to finish it were killed after 30 s. A bad row in one writer's file leaves a real share behind.
  Tried once by hand, with three of four shares stored by cab2c210, cf9ddddd finished such a load with each row once.
- (f) Beside a hung disk, two large groupings had no answer after 180 s. Before any fault the same query took 130 s, and a third of the workers was then missing. The check's own process waited for a core eight times as long as it ran.
  Once run 108 had ended, a like grouping on three such workers took 9 s with cab2c210 and 8 s with 1a343cb2, and 12 s of their processors in both. So I blame the starved cores, and found no regression. That pass still needs a quiet machine.

| promises | verdict |
|---|---|
| P1 to P15, P17 to P28, P30, P31, P33, P34, P37 to P40, P42, P44 to P47, P53, P54, P56, P58 to P76 | held |
| P51 | held in run 100, and too slow in run 109. P28 and P33 likewise |
| P16 | held, as it is now worded |
| P32, P36 | held, but for the two refusals of (b) |
| P29 | held against GEOS and PROJ in `faults/check`. Run 102's Atlas answers are cab2c210's, and run 105's are the build's own. No run had `--fieldwork` |
| P43, P55 | held in these runs, and **broken** by the known issues `two-coordinators-after-power-loss` and `forced-recovery-keeps-space` |
| P35, P41 | not run, and **broken** by `some-questions-do-not-scale` and `short-joins-wait-beside-abuse` |
| P48, P57 | held for empty and old disks. Damaged ones were not tried |
| P49, P52 | held in one episode each, of run 109 |
| P50 | not run |

### What the documents promise beyond that list

P12's counter now goes back if a client asks for it, by `setval`, `RESTART` or `CYCLE`.

| | promise | verdict |
|---|---|---|
| P77 | A duplicate key fails its own statement, unless the other row was committed meanwhile. `ROLLBACK TO` then saves the transaction (clients; sql) | held in runs 103 to 106 |
| P78 | Changes of different rows never conflict. Of two changes of one row, one fails with 40001, and no snapshot has a key twice (clients) | held in the same runs |
| P79 | A lone `UPDATE` or `DELETE` runs again after a conflict, up to 50 times, and counts once (clients) | the counter stayed right. The number of tries was not checked |
| P80 | A sequence gives no number twice, at any gateway and after any crash. A rollback does not undo a draw (sequences) | held in runs 103 to 106 |
| P81 | Labels never expire, and a restore brings them back. `SET LOCAL` leaves none on the connection (clients) | one outlived 19,990 loads, and manifests listed the right ones. The rest was not checked from outside |
| P82 | A `COMMIT` of a failed block that has written fails with 40000 (clients) | not checked from outside |
| P83 | Schemas, indexes and sequences are transactional. A relation keeps its OID, a view follows renames, and a unique index is enforced (schemas) | only the last was checked, by P32's trial |
| P84 | A copied coordinator starts only with `--move` or `--clone`, and a clone never reaches the original (operations) | not checked from outside |

`faults/check spoil` spoils the records of P77, P78 and P80 in 13 ways. On the record of run 103, the verdict noticed each.

## At 2ad77365

The same checks again, unchanged, started by a developer on twelve cores beside the test suite, with the seeds from 9301. No run lost an acknowledged row or gave a wrong answer under a fault. None was repeated. One fix of retries, d2437400, came after them.

| run | what | seconds | faults | answers | loads stored | verdict |
|--:|---|--:|--:|--:|--:|---|
| 92 | first | 636 | 34 | 1,122 | 595 | passed. But its judge did not notice one of the 25 spoilings, a query that fails beside one fault, so it says little on P28; why was not looked into |
| 93 | second, the workers' faults | 219 | 16 | 116 | 123 | passed |
| 94 | second, the coordinators' faults | 242 | 16 | 105 | 127 | passed |
| 95 | `fourth` | | | | | **failed** (P33, P65): [two logins got the wrong refusal](bugs/cut-off-gateway-refuses-a-new-user.md). Nobody was let in wrongly |
| 96 | `try-directly`; a tile gone for good; killed upgrades from 0.1 and 2ac506ec; P7's 20,000 labels | | | | | passed |
| 97 | `third wording races postgis scratch` | | | | | **failed**: `some-true-retries-fail` (P6) |
| 98 | `third issues gaps` | | | | | **failed**, by five known issues: P6, P8, P16, P29 and P76 |
| 99 | `third benches` | | | | | **failed** (P41, P37): 2.1 s beside `doubling_texts`, which also stopped late |

**Broken** are P6, P8, P16, P29, P33, P37, P41 and P76, P65 as that check reads it, and by the README's other known issues P12, P43 and P55. The other promises held as far as at 0e6dd529.

## At 8d1830c9

The same checks, unchanged, started by a developer on twelve cores of a busy machine, with the seeds from 9201. No run lost an acknowledged row or gave a wrong answer under a fault. None was repeated.

| run | what | seconds | faults | answers | loads stored | verdict |
|--:|---|--:|--:|--:|--:|---|
| 84 | first | 626 | 30 | 1,026 | 566 | **failed** (P28, P33): [one cancelled query got XX001](bugs/cancel-is-taken-for-damage.md), which is mended since |
| 85 | second, the workers' faults | 277 | 16 | 175 | 188 | passed |
| 86 | second, the coordinators' faults | 308 | 16 | 108 | 152 | passed |
| 87 | `fourth` | | 25 | | 69 commands | passed |
| 88 | `try-directly`; a tile gone for good; killed upgrades from 0.1 and 2ac506ec; P7's 20,000 labels | | | | | passed |
| 89 | `third wording races postgis scratch` | | | | | **failed**: `some-true-retries-fail` (P6), and (e) |
| 90 | `third issues gaps` | | | | | **failed**: `label-of-release-0.1` (P8) and `csv-cut-inside-its-last-value` (P16). `issues` had no verdict, since its PostgreSQL did not start |
| 91 | `third benches` | | | | | **failed** (P41, P37): a short join waited 2.8 s beside `large_cross_joins`, and 2.4 s beside `doubling_texts`, which also stopped late |

- (e) PostGIS says that `LINESTRING(21.1 26.9,27.9 8.7)` touches `POLYGON((27.4 5.2,36.4 6.2,28.4 12.2,27.4 5.2))`, and Geoquilt that it crosses. In rational arithmetic 7e-18 of the line is inside, so Geoquilt is right. The check has that referee only for points.

**Broken** are P6, P8, P16, P37 and P41, and by the README's other known issues P12, P29, P43, P55 and P76. P28 and P33 broke once. The other promises held as far as at 0e6dd529. Four small fixes came after this check.

| commit | other runs | outcome |
|---|---|---|
| 0e6dd529 | `test` from a fresh clone, on two cores | passed, in 23 minutes |
| 0e6dd529 | `faults/check --seed 4401 --upgrade-from` b587c5f, whole: 4,043 s and 222 faults on six cores | **failed** twice, but none of 15,069 answers and no load was wrong. In the last episode [space did not come back](bugs/forced-recovery-keeps-space.md), so its tables were never made again, and 132 queries got 42P01. And one spilling sort got 53100, since it took half of its gateway's 2 GiB. That limit is older than 2ac506ec, and the sort's table had grown for 39 minutes; this was not looked into further |
| f51d6163 | the cases of `security`, `crashes-and-hangs` and `broken-promises` | 40 of 41 hold; not `two-coordinators-after-power-loss` |
| 9072ce14 | the cases of `lost-data` and `wrong-answers` | all 57 hold |
| 8d1830c9 | 200 workers on 16 cores, two of them killed | all answers of Atlas, and of Fieldwork and its relatives, were those on file |

## At 0e6dd529

No run lost an acknowledged row under a fault, or gave a wrong answer there. **Broken are P4, P6, P8, P12, P16, P29, P43 and P76**, by known issues and two new findings; only P43 needs a fault. **P41** missed its target: (d).

| finding | state |
|--:|---|
| 21 | **new (P6):** a true retry gets 42710 if a *labelled* load has since swapped its table while that was empty, though it now has rows. 2ac506ec answers it. Nothing changes, but the hint asks for a new label, which would load the rows again. `retry-after-a-labelled-swap-of-an-empty-table` |
| 22 | **new (P16):** a CSV file that is cut inside its last number is loaded with exit code 0, and a wrong coordinate. `files.md` now admits it; it is no known issue. `csv-cut-inside-its-last-value` |
| 9, 18, 20 | **open** (P6), as `some-true-retries-fail` |

All runs shared three cores, mostly two at a time, on a machine with a load of 90 to 140 when that was looked at. All but 79 to 81 and 83 had `-XX:TieredStopAtLevel=1`.

| run | what, seed | episodes | seconds | faults | answers | loads stored | verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 70 | first, 9101 | all 12 kinds | 832 | 22 | 709 | 240 | passed, also by the saved judge unchanged; all 25 spoilings were noticed |
| 71 | second, 9102 | the workers' faults | 435 | 16 | 151 | 200 | passed; all 15 spoilings were noticed |
| 72 | second, 9103 | the coordinators' faults | 500 | 16 | 132 | 141 | **failed**: 21, twice. The earlier judge passed it: (c) |
| 73 | `fourth`, 9106 | 10 kinds | 637 | 17 | 1,311 requests | 18 commands | passed. It is new, and its checks were not tried on spoiled records |
| 74 | `try-directly`, all but P7 | | | | | | passed |
| 75 | `third wording races postgis scratch`, 9104 | | | | | | **failed**: 9 and 18 |
| 76 | `third`, 9105 | a tile gone for good, host labels, killed upgrades from 0.1 and 2ac506ec | | | | | passed |
| 77 | `third issues gaps`, 9107 and 9108 | | | | | | **failed** both times: 22 and the known issues. Three cases had missed their aim, and were mended between the two; that of sequences only afterwards, and it then showed by hand |
| 78 | `two-coordinators-after-power-loss`; 21 and 22 alone | | | | | | **failed**. 21 and 22 passed without their triggers |
| 79 | `third benches` | | | | | | **failed**: (d) |
| 80 | six loads of `bench isolation abuse`, here and at bee94650 | | | | | | **failed** on both, beside run 81: (d) |
| 81 | `third labels` | | | | | | given up at 993 of 19,993 labels after three minutes, but it ran on for 11 more, beside runs 80 and 82 |
| 82 | first, 9109 | a worker joins; three faults of gateways | 347 | 3 | 122 | 31 | passed |
| 83 | the six loads of run 80, alone | | | | | | **failed**: (d) |

### Changes to the checks

Both failures of run 59 are the saved check's. `first` runs that check with the same workload, faults, seeds and limits, and changes only this:

- (a) P33. All 49 calls with 42704 began before worker-6 first logged `serving`, so it did not exist yet. `first` still sends such calls. It records when the added worker's status file first says `serving` (looking every 20 ms),
  and excuses 42704 only for a drain or undrain that names that worker and began earlier. With that moment taken from the log, run 59's record loses those 49 violations and no other.
- (b) P55 has no time limit, and `operations.md` said at 2ac506ec that shuffled rows stay "for five minutes if its gateway dies". `first` keeps the 180 s for all files but one kind: a worker's nameless spill file that was last written
  between the start of a recorded request that a gateway's death cut off, and 10 s after that death. It must be gone 310 s after the death. For SIGTERM, the death counts from the kill that ends the fault.
  A file of a `query` or `backup` command that was cut off may get no excuse. Run 59 did not record the files' times, so it cannot be judged again on this.
- Seven new spoilings try the edges of both excuses, and are noticed; a file that goes after 302 s passes. Neither excuse was needed in runs 70 and 82, so the watching of files has met only a stand-in process.
- (c) The second judge excused a retry's 42710 after any swap of its table. P8 does so only if the table is absent or empty. It now demands that too, and so found 21. Runs 60 and 71 still pass.

An independent review judged `first` by reading: it is right, and as strict. Its one slack is that an unrelated query's spill file from the same seconds also gets 310 s. Run 59 stays a failed run.

### Waits

- (d) P41. In run 79 five of 26 loads made the short join wait over 2 s: `cursors` 8.4 s, `doubling_texts` 5.5, `unread_copies` 2.9, `unread_values` 2.7 and `tangles` 2.2; two also stopped late (P37). In run 53 the worst was 1.9 s.
  Three minutes later the host was taking 26 to 30% of these cores. Run 80 was to tell the causes apart, but by mistake run 81 had not stopped, and shared its cores. Hence run 83. It missed too, on a cold cluster of eight JVMs on three cores, of which the host took 3%: `doubling_texts` 4.0 s, `tangles` 3.1, `unread_copies` 2.6 and `cursors` 2.4; the first two stopped after 1.1 and 1.4 s.
  The documents admit those two, but the known issues do not. The other two are near the target, and may be the machine's. In run 80 both builds missed on all six loads alike (worst 5.6 s here, 7.1 s at bee94650), which shows no regression. A run on free cores should decide.
- P35 (79): over 20 warm joins the busiest worker had 1.03 to 1.09 times the mean; single joins after a load reached 3.2. A giant was stored 2.09 times, and at most 0.025% of a blow-up was exchanged.
- In run 73 a gateway took 88 s to log its start, and all requests were slow, for just as long as run 78's cluster shared the cores. Starvation is the likely cause.

### The verdicts

| promise | verdict | by |
|---|---|---|
| P1, P2, P3 | held | 70 to 74; P2 in 71 and 74 |
| P4 | **broken** | `rolled-back-widening-exhausts-the-serial` (77): a transaction that was rolled back makes inserts fail. No row of a failed load was seen (70 to 73) |
| P5 | held | 70 to 72, 74; as to atomicity, since `ROLLBACK TO` goes back to its savepoint |
| P6 | **broken** | 21; `some-true-retries-fail`; `retry-of-a-union-copy-fails-after-upgrade` (72, 75, 77). No load was stored twice |
| P7 | held | 70 to 72; the 20,000 labels were **not checked** |
| P8 | **broken** | `label-of-release-0.1`, `resent-script-prunes-its-own-table`, and all three forms of `resent-script-removes-rows-past-the-guard` (77): rows are lost |
| P9, P10, P11 | held | 70 to 75 |
| P12 | **broken** | `setval-beside-an-alteration`, `sequences-go-with-their-tables` (77). Keys held (70, 73, 74) |
| P13, P14, P15 | held | 70 to 74; P15 in 73 and 74 |
| P16 | **broken** | 22 |
| P17 to P28 | held | 70 to 74 |
| P29 | **broken** | `letters-of-a-name`, `arrays-made-from-a-vector`, `grouping-keys-that-are-spelt-twice`, and the error of `zones-chosen-by-a-subquery` (77). A sample of joins held (75) |
| P30 to P33 | held | 70 to 75 |
| P34, P35 | held in small | 70 to 72; 79 |
| P36, P38, P39 | held | 70, 74, 75, 77 |
| P37 | held in 74 | but see (d) |
| P40 | held | 74, 75; tables larger than memory and `some-questions-do-not-scale` were **not checked** |
| P41 | **broken**, as measured | (d) |
| P42 | held | 74 |
| P43 | **broken** | `two-coordinators-after-power-loss` (78). It held for one fault at a time (70 to 72) |
| P44 to P51 | held | 70 to 74; `start-that-hangs` was not seen |
| P52 | held | 75; no worker's spool was hit |
| P53 to P60 | held | 70 to 72, 74, 76 |
| P61, P62 | held | 74, 76, 77, with the wait for nodes of 0.1; but for the labels under P6 and P8 |
| P63 to P70 | held | 74; P65 also under faults (73) |
| P71 to P75 | held | 74; `test` was **not checked** |
| P76 | **broken** | `system-without-an-srid` (77). The rest held, now with pgJDBC (74, 75, 77); `qgis-cannot-save-some-edits` was **not checked** |

## At 5926286a

No run lost an acknowledged row under a fault or gave a wrong answer there. **P6, P8 and P29 are broken** by known issues, and P6 by one new finding; none needs a fault. Run 59 failed for two other reasons, (a) and (b).

| finding | state |
|--:|---|
| 9, 18 | **open** (P6): still 55000 for a retry that queries a table that it drops, or has `RETURNING`. Both are the known issue `some-true-retries-fail` |
| 15 | gone (66): a loader and the administrator get 42P01 under the stored name. The table's segment went 11 s after its gateway was killed, and started again |
| 16 | gone (63) |
| 17 | gone (61): five retries of a committed append had the notice |
| 19 | not seen (65) in two returns of three empty coordinators. It had shown only once, so that proves little |
| 20 | **new (P6):** a true retry gets 42710 if its table has since been replaced, without a label, by one with rows, even by a copy that holds the load's own. At 2ac506ec it succeeded. Nothing is lost or doubled. The fix of `label-refill-is-dropped` chose this, and the documents say so; it is no known issue |

The runs went in three lanes of three cores, all with `-XX:TieredStopAtLevel=1`; runs 65 to 69 shared those. None was repeated.

| run | what, seed | episodes | seconds | faults | answers | loads stored | verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 59 | first, 8201 | all 12 kinds | 649 | 28 | 853 | 400 | **failed**: (a), (b); its judge noticed all 18 spoilings |
| 60 | second, 8202 | the workers' faults, as in run 46 | 379 | 16 | 152 | 181 | passed; its judge noticed all 15 spoilings |
| 61 | second, 8203 | the coordinators' faults, as in run 45 | 313 | 16 | 85 | 134 | passed |
| 62 | `try-directly`, all but P7 | | | | | | passed |
| 63 | `third wording races postgis scratch`, 8204 | | | | | | **failed**: 9 and 18 |
| 64 | `third`, 8205 | a tile gone for good, host labels, killed upgrades from 0.1 and 2ac506ec | | | | | passed |
| 65 | `faults/check`, 8206 | `catalog_goes_back`, twice | 255 | 6 | 500 | 102 | passed |
| 66 | finding 15 alone | | | | | | passed. `third` no longer sees the table's name, so its P36 line says nothing |
| 67 | finding 20 alone, also at 2ac506ec | | | | | | **failed**; passed with no replacement, and with a labelled one |
| 68 | a gateway killed under an exchange | | | | | | the files went after five minutes: (b) |
| 69 | what is left of `label-of-release-0.1` and `letters-of-a-name` | | | | | | **failed**, as the known issues say. Their earlier cases pass (63, 64) |

- (a) P33: 49 calls of `drain` and `undrain` got 42704. The check named a new worker in the 10 s before it had first joined, so the error is right, and the check is wrong.
- (b) P55: 180 s after all tables were dropped, the workers had no segment, but still 31 scratch files of under 1 MB in all. Their times match two statements that were cut off when their gateway stopped, about 230 s before.
  `operations.md` keeps such files for five minutes, as it did at 2ac506ec, which is longer than the check waits. In run 68 the files, 39 MB, went 302 s after the kill, and without a kill within 15 s. That run's script would have given up at 300 s, so it was paused and the files were watched from outside.

The verdicts:

- **Broken:** P6 (9, 18, 20), P8 (`label-of-release-0.1`: rows are acknowledged and not stored) and P29 (`letters-of-a-name`). Their other checks held.
- **Held, by the first history** (59): P1, P3 to P5, P7, P10 to P13, P17 to P28, P30, P31, P34 (on small tables), P36, P43 to P46, P51, P53, P56, P58 and P59. P33 and P55 too, as read in (a) and (b).
- **Held, by the second** (60, 61): P1 to P5, P7, P9 to P11, P13, P14, P17 to P23, P28, P31, P33, P34, P43 to P45, P47 to P51, P56 to P59 and P76. P5 as to atomicity: `ROLLBACK TO` goes back to its savepoint.
- **Held, by direct trials** (62 to 64, 66): P2, P5, P9, P11, P12, P14 to P17, P22, P26, P30, P32, P36 to P40, P42, P44, P47, P52, P54, P56 and P59 to P76.
- **Not checked:** P35 and P41. Nor, of P7, the 20,000 labels; of P16, a CSV file cut after a sound row; of P29, all but a sample; of P40, tables larger than memory; of P52, a worker's spool;
  of P62, the wait for nodes of 0.1; of P71, `test`; of P76, pgJDBC. The README's other known issues were not tried, so "held" does not speak for their cases.

Finding 20 is now part of `some-true-retries-fail`. Three fixes of labels and copies, and two of CSV, came after this check.

## At 6fa45325

No run lost an acknowledged row under a fault or gave a wrong answer there. But **P36, P40 and P6 are broken** by four new findings, and P6, P8 and P29 by known issues; none of them needs a fault, but for half of 15. **P33 broke** once, in finding 19.
The second history was written anew from the documents, and goes through psycopg. `third` tries what no history shows: the saved list's exceptions, scratch files, upgrades of directories and 20,000 labels.

| finding | state |
|--:|---|
| 9 | **open** (P6): still 55000 for a retry that queries a table that it drops. It is the known issue `some-true-retries-fail` |
| 14 | gone, after `TRUNCATE` and after `DELETE` |
| 15 | **new (P36): a temporary table is not its connection's own.** A `reader` reads it as `pg_temp_...`, also an administrator's copy of the verifiers; a `loader` changes its rows. It was still there a minute after its gateway's death. The documents admit this; it was no known issue |
| 16 | **new (P40):** an equi-join on 120,000 keys of 672 bytes, computed with `\|\|`, fails with 53200 on workers of 256 MiB, and does not spill. It is answered if the side is shuffled, or the key stored |
| 17 | **new (P6):** the retry of a committed `system.append` succeeds without the notice. Nothing is stored twice |
| 18 | **new (P6):** a retry with `RETURNING` gets 55000. The saved list has it as an exception, and keeps the promise; it was no known issue |
| 19 | **new (P33), seen once:** all three coordinators returned with empty disks under a running gateway. Before it stopped, a load got XX000, and two statements of the administrator 28000. No answer was wrong |

All runs shared three cores, mostly two at a time and for some minutes three; run 53 had them to itself. All but runs 53 and 54 had `-XX:TieredStopAtLevel=1`. A run was repeated only after its own script was mended, as said below.

| run | what, seed | episodes | seconds | faults | answers | loads stored | verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 43 | first, 8101 | all 12 kinds | 711 | 27 | 1,007 | 431 | passed; its judge noticed all 18 spoilings |
| 44 | second, 8102 | none | 135 | 0 | 58 | 55 | passed |
| 45 | second, 8105 | a replaced, an old and a foreign coordinator, torn logs, forced recovery without and with loss, a hung coordinator beside a dead one | 550 | 16 | 113 | 143 | **failed**, by the check's faults: (a), (b) |
| 46 | second, 8106 | one replica, read errors on one worker and on all, bad blocks, an old and a foreign worker, lost tile, two deaths in turn, a removed worker, a wiped one, a gateway | 478 | 16 | 151 | 178 | **failed**: 17, four times; and (a), (b) |
| 47 | second, 8108 | those of run 45, with one replica, bad blocks, lost tile and two deaths in turn | 897 | 22 | 160 | 186 | **failed**: 17, once; its judge noticed all 15 spoilings |
| 48 | `try-directly`, all but P7 | | | | | | passed |
| 49 | `third wording postgis`, 8103 | | | | | | **failed**: 9, 15, 18; `postgis` ended at an error of the script |
| 50 | `third postgis`, 8104 twice, 8112 | | | | | | **failed**: `letters-of-a-name`; and (c) |
| 51 | `third`, 8107 | a tile gone for good, host labels, killed upgrades from 0.1 and 2ac506ec, damaged scratch files | | | | | **failed**: 16; both upgrades ended at (d) |
| 52 | `third`, 8110 | the upgrades and scratch files again | | | | | **failed**: 16, and `label-of-release-0.1` |
| 53 | `bench hard` and `bench isolation abuse`, on 6 workers | | | | | | see P35 and P41 |
| 54 | `third labels` | 19,993 labels | 619 | | | | passed |
| 55 | `third races`, 8109 | | | | | | passed |
| 56 | `last-replica-is-not-asked` | | | | | | **failed**: 53000, as the known issue says |
| 57 | `faults/check --tls --backups`, 8111 | an isolated worker, a damaged log, a catalog that went back, foreign segments, reused labels | 889 | 9 | 998 | 230 | **failed**: 19; stopped for lack of time in the fifth of six episodes |
| 58 | findings 15, 16 and 17 alone | | | | | | **failed**; each passed without its trigger |

- (a) Two `READ COMMITTED` transactions moved the same rows at once, by `INSERT ... SELECT` and `DELETE`, so both copied them. PostgreSQL allows that too. It happened to one pair in run 45 and three in run 46.
  With just those copies added to the reference, every answer fits. The record does not say that only one of each pair deleted the rows; run 55 tried that race, and only one did. Moves now take turns.
- (b) Three "other loads" under a used label had no statement at all, so their success is right.
- (c) With seed 8104, `ST_Within` gave two pairs more than PostGIS. Rational arithmetic puts both points inside, so PostGIS errs. The script now asks that referee, and was run again on that seed to do so.
- (d) The script's `RETURNING` had an expression, which is refused (0A000). The ten checks before it held for each release.

The verdicts:

- **Broken:** P6 (9, 17, 18), P8 (`label-of-release-0.1`: rows are acknowledged and not stored), P29 (`letters-of-a-name`), P33 (19), P36 (15) and P40 (16). Their other checks held.
- **Held in small:** P41, whose worst wait beside 26 abusive loads of 4 s was 1.9 s. P35: over 20 warm joins the busiest worker had 1.06 to 1.16 times the mean, but one load's median was 1.27 and single joins after a load reached 2.2;
  a giant was stored 2.09 times, and at most 0.025% of a blow-up was exchanged. What was sent of the giant (4.96 times) counts others' traffic too, so says nothing. P34 held on small tables.
- **Held, and not checked last time:** P7's 20,000 labels (54). P52 (51, 52): bits flipped under a grouping and an equi-join at a worker changed no answer, and under a `COPY` or a held cursor at a gateway gave XX001; no worker's spool was hit.
  P57 (45, 47): the leader was replaced by an empty one, which then made the quorum. P61 for directories of 0.1 and of 2ac506ec (51, 52), each killed under load and three times while the new release started; the moments were random. P56's `--host-label` (51).
- **Held, by the first history** (43): P1, P3 to P5, P7, P10 to P13, P17 to P28, P30, P31, P43 to P46, P51, P53, P55, P56, P58 and P59.
- **Held, by the second** (45 to 47): P1 to P5, P7, P9 to P11, P13, P14, P17 to P23, P28, P31, P43 to P45, P47 to P51, P56 to P59 and P76. P5 as to atomicity: `ROLLBACK TO` goes back to its savepoint.
- **Held, by direct trials** (48 to 52): P2, P5, P9, P12, P14 to P17, P22, P26, P30, P32, P37 to P39, P42, P44, P47, P54, P59 to P76. P64 but for finding 15.
- **Not checked:** no promise as a whole. But of P16, a CSV file cut after a sound row; of P29, all but a sample; of P33, 53400; of P40, tables larger than memory; of P62, the wait for nodes of 0.1; of P71, `test`; of P76, pgJDBC.
  Nor were `two-coordinators-after-power-loss`, `resumed-copy-is-not-pinned` and `some-questions-do-not-scale`. Run 56's error is one that P33 allows, and P28 covers only one worker.

In run 47 healing after torn logs took 103 s, against 23 s in run 45. The first coordinator took 38 s to log its start, so the cores were starved. Run 57 took 191 s to heal after a damaged log, in two waits that each kept the limit of 180 s; it shared its cores with run 54, which is the likely cause.

Since then, findings 15 ([temporary tables](bugs/others-use-a-temporary-table.md)), 16 ([computed keys](bugs/equi-join-on-a-computed-key-does-not-spill.md)) and 17 ([the notice](bugs/retry-of-an-append-has-no-notice.md)) are mended,
and so is `last-replica-is-not-asked`. Finding 18 is part of `some-true-retries-fail`.

### Other checks of these builds

They were not independent.

| commit | check | outcome |
|---|---|---|
| 5d9084fc | `demo` from a fresh clone, on two cores | passed |
| 5d9084fc | Atlas on 200 workers that shared six cores | **failed**: the load was refused with 58000 when probes timed out, and nothing was stored. Starvation is the likely cause |
| 5d9084fc | `test` on two cores; `faults/check --seed 4401 --upgrade-from` | no verdict: the machine was shut down under them |
| 79fd6cff | 200 workers on 17 cores, two of them killed; Atlas at 0.00025 | all ten answers of Atlas, and all of Fieldwork and its relatives, were those on file |
| bee94650 | the cases of `lost-data` and `wrong-answers` | 56 of 57 hold. `stored-values.sql` was undecided, since its PostgreSQL could not start |
| db26b977 | `faults/check --seed 4401 --upgrade-from` b587c5f, on six cores | **failed** once, in healing: [a bug](bugs/rotten-log-keeps-the-quorum-away.md), since mended. The upgrade passed, and no answer or load was wrong. It was stopped after 27 minutes, with episodes unplayed, and not run again |

## At 19500acb

No run lost an acknowledged row under a fault or gave a wrong answer there. But **P8 is broken** by a new finding, P6 by finding 9, and P29 by a known issue; none of them needs a fault.

| finding | state |
|--:|---|
| 9 | **open** (P6): still 55000. It is now the known issue `some-true-retries-fail` |
| 11 | gone, with the cast too. The other forms that `zones-beyond-the-guard` names were not tried |
| 13 | [mended](bugs/watchdog-ends-a-slow-start.md), and not seen in run 39. That had run 31's seed, but not its earlier episodes, and other nodes went in turn; so it does not show that a start as slow survives |
| 14 | **new, and open (P8): a load is acknowledged, though its table was dropped since and is empty.** 2ac506ec gives 42710, as the saved list demands; `clients.md` now allows this. It is the known issue [`retry-into-a-replaced-empty-table`](bugs/retry-into-a-replaced-empty-table.md) |

Finding 14 is what is left of finding 7. Under one label, `INSERT INTO y VALUES (1)`. Under another, in one transaction, `DROP TABLE y; CREATE TABLE y AS SELECT 2 n`. Then `TRUNCATE y` or `DELETE FROM y`.
The first load, sent again under its label, succeeds as a retry, and `y` stays empty. Its rows had been stored once, and went with the `DROP`.

Each run had three cores to itself, but run 37 shared those of run 36. At one look the machine lost 42% of its processor time to others. All but run 41 had `-XX:TieredStopAtLevel=1`. No failed run was repeated.

| run | what, seed | episodes | seconds | faults | answers | loads stored | verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 33 | first, 6101 | all 12 kinds | 751 | 32 | 1,062 | 516 | **failed**: 14, once |
| 34 | second, 6102 | foreign and old coordinators, one replica, read errors, lost tile, forced recovery | 434 | 10 | 131 | 341 | passed |
| 35 | second, 6103 | those of run 23, with torn logs and bad blocks | 475 | 15 | 247 | 636 | passed |
| 36 | second, 6104 | the other seven of run 22, with forced recovery with loss | 433 | 15 | 201 | 537 | passed; its judge noticed all 10 spoilings |
| 37 | `try-wording`, with seven new cases | | | | | | **failed**: 9; and `clock_timestamp()` and `upper` of a `name`, both in `small-silent-differences` |
| 38 | `try-directly`, all but P7 | | | | | | passed |
| 39 | `faults/check --tls --backups`, 5105 | a rolling restart of three coordinators and two workers | 567 | 5 | 847 | 192 | passed |
| 40 | `faults/check`, 6105 | a coordinator's damaged disk, a tile gone for good | 144 | 4 | 420 | 54 | passed |
| 41 | `bench hard` on 8 workers; `bench isolation abuse` on 3 | | | | | | see P35 and P41 |
| 42 | finding 14 alone, also on 2ac506ec | | | | | | **failed**; passed on 2ac506ec |

- **Broken:** P6, P8 and P29, as above. Their other checks held.
- **Not checked:** P52 and P57. Nor were tables larger than memory (finding 12), P7's 20,000 labels, the upgrade of a directory (P61), `--host-label`, `test`, or the other known issues.
- **Held in small:** P41, whose worst wait beside 26 abusive loads was 0.9 s. P35: over 20 warm joins the busiest worker had 1.03 to 1.18 times the mean, but single joins after a load reached 2.5; a giant was stored 2.09 times.
  The figure for what was sent of it was negative, so says nothing. At most 0.033% of a blow-up was exchanged.
- **Held:** all the others.

In runs 33, 34 and 39, ZooKeeper logged "First digest mismatch"; in run 39 at each of the three coordinators' returns. It did so on 2ac506ec too, and no client saw an effect.
[The catalog's journal](catalog.md#a-copy-with-a-hole) shows that these are false alarms; the copies were compared there, not here.

## At 7d0f4b72, dd87564c and 7b1d4435

The second history gained torn logs after a power loss, a controller that reaches no worker, a hung coordinator beside a dead one, workers that are drained and emptied under open
transactions, two workers that die in turn, bad blocks in two replicas, given and drawn serial keys at once, and labels over a lone `DROP`, a temporary table and a savepoint.
Its judge no longer excuses an error of `ROLLBACK TO`, nor 40001 after a `DELETE` was undone. `try-wording` tries the places where the documents have changed since the list was saved.

### Findings

No run lost an acknowledged row under a fault or gave a wrong answer. Findings 7 to 11 need no fault.

| finding | on 7d0f4b72 | on 7b1d4435 |
|--:|---|---|
| 6 | A lone `DROP TABLE` that is sent again under its label drops a table that was made since (P6) | gone |
| 7 | **Rows are acknowledged and not stored (P8; new since 2ac506ec).** A labelled load drops a table and makes it anew, empty. An earlier `COPY`, sent under its own label, then succeeds, where it got 42710 | gone |
| 8 | A true retry is refused (P6): (a) with 42710, if the first attempt went back from a failed definition; (b) with 55000, if it deletes and another transaction deletes from that table meanwhile | gone |
| 9 | A true retry gets 55000, "already committed", if it queries a table that it then drops (P6). Nothing is changed | **open**; `clients.md` admits it |
| 10 | After 300 savepoints with a write each, `ROLLBACK TO` ends the connection (P76) | gone; a higher limit remains |
| 11 | A join on geography fails with 22023 for SRIDs that `ST_SRID(a.g) = ST_SRID(b.g)` keeps apart (P29; also on 2ac506ec) | gone, but **open** for a cast of a second, untyped column; `sql.md` admits that |
| 12 | With `--large` on three cores, four spilling groupings got no answer in 180 s (P28, P33, P34, P51). See run 26 | not run |
| 13 | not seen | **open**: a coordinator did not return in a rolling restart (P44) |

Finding 13: its start was ended for making "no progress for 60 s", and nothing started it again, so `settle` waited in vain. The threads that it printed show ZooKeeper running, in the replay
of a log of 4.4 MB (`FileTxnSnapLog.fastForwardFromEdits`). The next start spent 69 s at the same status, and went on. So the limit on starts can end a slow one that is sound. The cores were starved;
why so small a log took so long is not known. Nothing was lost, and the other coordinators served.

### The runs

All shared three cores, mostly two at a time, and for a few minutes of runs 29 and 31 three. All but runs 26 and 27 had `-XX:TieredStopAtLevel=1`. No failed run was repeated.

| run | commit | what, seed | episodes | seconds | faults | answers | loads stored | verdict |
|--:|---|---|---|--:|--:|--:|--:|---|
| 21 | 7d0f4b72 | first, 5101 | the first 11 of 16 | 794 | 12 | 514 | 158 | passed |
| 22 | 7d0f4b72 | second, 5102 | the 13 earlier ones | 1,159 | 27 | 299 | 788 | **failed**: 8b, twice |
| 23 | 7d0f4b72 | second, 5103 | the six new ones, and kills during a start | 499 | 15 | 193 | 508 | **failed**: 6, twice; and (c) |
| 24 | 7d0f4b72, 2ac506ec | `try-wording` | | | | | | **failed**: 6 to 11; (d) |
| 25 | 7d0f4b72 | `try-directly`, all but P7 | | | | | | **failed**: (e) |
| 26 | 7d0f4b72 | `faults/check --tls --backups --large`, 5104 | damaged scratch files (three), a read-only disk | 1,179 | 4 | 1,621 | 625 | **failed**: 12 |
| 27 | dd87564c | `bench hard` on 8 workers; `bench isolation abuse` on 3 | | | | | | see P35 and P41; (f) |
| 28 | 7b1d4435 | `try-wording` | | | | | | **failed**: 9, and the rest of 11 |
| 29 | 7b1d4435 | second, 5106 | one worker, one replica, forced recovery with loss, bad blocks, power loss, a coordinator | 768 | 12 | 189 | 414 | passed |
| 30 | 7b1d4435 | `try-directly P5 P6 P8 P9 P12 P71` | | | | | | passed |
| 31 | 7b1d4435 | `faults/check --tls --backups`, 5105 | a damaged disk, a foreign one, a rolling restart | 1,144 | 5 | 682 | 191 | **failed**: 13; then stopped |
| 32 | 7b1d4435 | `faults/check`, 5107 | a tile gone for good | 220 | 3 | 273 | 6 | passed |

- (c) One transaction got 40001 whose only `DELETE` lay in a savepoint that was to be undone. That is right while the `DELETE` stands, and the record did not say whether it did. It now does; this one cannot be decided.
- (d) A first try ended at an error of the script. It also showed 42883 for a missing form of an `ST_` function, which P32 allows and `sql.md` then denied.
  A GeoJSON `id` that the table lacks or cannot hold is refused, as on 2ac506ec.
- (e) P71's trial looked for the tutorial's files beside a launcher that had been copied without them. It now looks in the checkout.
- (f) After the skew's loads, in the same cluster, 3.6 times the giant's size was sent for each replica. That figure counts all traffic; on an empty cluster (7b1d4435) it was 2.23.
- Run 26 points to starved cores: one such grouping took 142 s before any fault, another 92 s beside damage at the gateways only, and a scan of 1 to 2 s took up to 54 s. That is no proof.
  It was stopped after the check had declared it stuck, with four episodes unplayed.
- A `try-directly` on 7b1d4435 was stopped before its first trial, to spare the cores. The first judge noticed all 18 spoilings of run 21's record. The second noticed all 10 of run 29's.

### Promises that the documents now word more weakly

The saved list stands. These are explicit errors or costs unless it says otherwise.

| promise | the new wording, at 7b1d4435 |
|---|---|
| P6 | A retry can get 55000 (finding 9), or 42710 after over 16 failed writes in savepoints. Under a label of an earlier build, a true retry that computes other values fails (also P61) |
| P8 | Under a label of release 0.1 whose rows have all gone since, as many other rows are **acknowledged and not stored**: a known issue. "Temporary tables count only if the load writes to no others" proved harmless |
| P16 | A CSV file that is cut where it leaves a sound row is loaded; nothing could tell |
| P24, P76 | An error or `ROLLBACK TO` closes the protocol's portals. Beyond limits on savepoints, `ROLLBACK TO` ends the connection |
| P29 | `clock_timestamp()` is the statement's time, silently. New refusals: `set_config` in some places, NaN heights, some lateral joins |
| P33, P34, P43 | A commit can get 53400 when the catalog is large, and a coordinator that is down pins versions of it. A query that a full worker turns away for five minutes gets 53000 |
| P55 | While a coordinator is down, what it knew keeps its space. Rows that a forced recovery gave up are never deleted |
| P61 | From a backup of format 1, rows come back in no order, generated columns may be NULL, and a materialised view may come back as text |

Not weaker: savepoints in place of P5's abort, time zones, unthrottled repairs, the order of conditions (but for finding 11), the GeoJSON `id`, and the new limits on outputs and nesting, which belong to P42.

### The fifteen false statements

Those of `../shared/bugs/notes/admitted.md`, at 7b1d4435.

| statement | now |
|---|---|
| A query sees every acknowledged load; exact predicates; a CTE's runs agree; the serial counter; `CREATE TABLE AS` can be sent again; dates and `box3d` | true (six), by runs 22, 24 and 28 |
| No row in `system.loads` means that nothing was loaded; a foreign disk is never believed; `ST_Buffer` within 0.1%; damaged runs give XX001 | not contradicted (four). Tried only in part: no 20,000 commits, no foreign segment of 0.1, no buffers, and XX001 only for a query's files |
| Missing `ST_` functions give 0A000; `--all` runs every test | the words were changed to fit (two) |
| A reused label never drops rows silently | **still false** for some labels of release 0.1 |
| Errors are "only 58000, 53100, 57P01..." | **still false**: 53000 is a known issue, and 53400 is not listed either |
| "Exact means" RelateNG | the predicates are now exact instead; that page lets rational arithmetic decide |

### Verdicts

The figures count checks. Runs 21 to 26 were on 7d0f4b72, run 27 on dd87564c, and the later ones on 7b1d4435.

| promise | verdict | by what |
|---|---|---|
| P1 | held | runs 21: 160, 22: 302, 23: 196, 29: 192 |
| P2 | held | runs 22: 11, 25: 7, 29: 7 |
| P3 | held | runs 21: 418, 22: 299, 23: 193, 29: 189 |
| P4 | held | runs 21: 74, 22: 299, 23: 193, 29: 189 |
| P5 | held | runs 21: 30, 22: 299, 23: 193, 25: 2, 29: 189, 30: 2; as to atomicity; `ROLLBACK TO` now goes back to its savepoint |
| P6 | **broken** | runs 21: 134, 22: 95 (failed), 23: 71 (failed), 25: 7, 29: 45, 30: 7; findings 6 and 8 are gone (28, 29), but 9 is open |
| P7 | held | runs 21: 102, 22: 12, 23: 11, 29: 6; the 20,000 labels were last tried on 641f1247 |
| P8 | **broken** on 7d0f4b72 | runs 21: 9, 22: 35, 23: 29, 25: 10, 29: 14, 30: 10; finding 7, gone in run 28. Labels of release 0.1, a known issue, were not tried |
| P9 | held | runs 22: 12, 23: 11, 25: 2, 29: 6, 30: 2 |
| P10 | held | runs 21: 55, 22: 706, 23: 422 (failed), 29: 345; the failure is (c), undecided |
| P11 | held | runs 21: 418, 22: 370, 23: 234, 29: 230 |
| P12 | held | runs 21: 31, 23: 27, 25: 5, 29: 23, 30: 5 |
| P13 | held | runs 21: 113, 22: 50, 29: 11 |
| P14 | held | runs 22: 299, 23: 193, 25: 2, 29: 189 |
| P15 | held | run 25: 6 |
| P16 | held | run 25: 5 |
| P17 | held | runs 21: 41, 25: 30 |
| P18 | held | runs 21: 418, 22: 299, 23: 193, 29: 189 |
| P19 | held | runs 21: 576, 22: 370, 23: 234, 29: 230 |
| P20 | held | run 21: 409 |
| P21 | held | runs 21: 25, 23: 19; `last-replica-is-not-asked`, a known issue, was not met |
| P22 | held | runs 21: 15, 22: 6, 25: 9 |
| P23 | held | runs 21: 26, 22: 77, 23: 50, 29: 45 |
| P24 | held | run 21: 132 |
| P25 | held | run 21: 9 |
| P26 | held | runs 21: 19, 25: 7 |
| P27 | held | run 21: 289 |
| P28 | held, but for finding 12 | runs 21: 103, 22: 10, 23: 19, 29: 3; on small tables |
| P29 | **broken**, by a refusal | runs 22: 48, 23: 30, 29: 15; finding 11; a sample only |
| P30 | held | run 21: 20 |
| P31 | held | runs 21: 15, 22: 305, 23: 199, 29: 195 |
| P32 | held | runs 22: 48, 23: 30, 25: 11, 29: 15 |
| P33 | held, but for finding 12 | runs 21: 1,180, 22: 2,870 (failed), 23: 1,840, 29: 1,819; the failure is 8b, gone since |
| P34 | held, but for finding 12 | runs 21: 571, 22: 338, 23: 197, 29: 198; on small tables |
| P35 | held in small | run 27: over 20 warm joins the busiest worker had 1.04 to 1.19 times the mean (target 1.25), but one load's median was 1.28 and single joins after a load reached 3.0; a giant was stored 2.09 times; at most 0.036% of a blow-up was exchanged |
| P36 | held | runs 21: 40, 25: 2 |
| P37 | held | run 25: 4 |
| P38 | held | run 25: 6 |
| P39 | held | run 25: 9 |
| P40 | held | run 25: 3 |
| P41 | held | run 27: beside 26 abusive loads of 6 s the worst wait was 1.2 s |
| P42 | held | run 25: 8; the numbers of connections were not tried |
| P43 | held | run 21: 7 |
| P44 | **broken** | runs 21: 13, 22: 20, 23: 20, 25: 1, 29: 11; finding 13 |
| P45 | held | runs 21: 1, 22: 1, 23: 1, 29: 1; `two-coordinators-after-power-loss`, a known issue, is outside it |
| P46 | held | runs 21: 73, 23: 2 |
| P47 | held | run 25: 4 |
| P48 | held | runs 22: 6, 23: 5, 29: 5; a worker's damaged disk in run 31 |
| P49 | held | run 22: 1; a worker's foreign disk in run 31 |
| P50 | held | runs 22: 70, 29: 94 |
| P51 | held, but for finding 12 | runs 21: 8, 22: 38; a full disk, and failing reads; the read-only disk was in run 26 |
| P52 | held, but for finding 12 | run 26: 73 flipped bits, no wrong answer or row, four XX001 at gateways; two spilling queries beside damage at workers timed out |
| P53 | held, but for finding 13 | run 31: three nodes restarted, and the third did not return |
| P54 | held | run 32 |
| P55 | held | run 21: 1; with all coordinators up; see the weaker wording |
| P56 | held | runs 21: 3, 23: 10; `--host-label` was not tried |
| P57 | held | runs 22 and 29: three coordinators were replaced by empty ones while the others ran |
| P58 | held | runs 21: 16, 22: 23, 23: 14, 29: 16 |
| P59 | held | runs 21: 12, 22: 12, 23: 12, 25: 8, 29: 12 |
| P60 | held | run 25: 7 |
| P61 | held | run 25: 6; a backup of release 0.1 only; no directory |
| P62 | held | run 25: 2 |
| P63 | held | run 25: 5 |
| P64 | held | run 25: 5 |
| P65 | held | run 25: 5 |
| P66 | held | run 25: 2 |
| P67 | held | run 25: 5 |
| P68 | held | run 25: 3 |
| P69 | held | run 25: 6 |
| P70 | held | run 25: 2 |
| P71 | held | runs 25: 3 (failed), 30: 3; the failure is (e); `test` was not run |
| P72 | held | run 25: 5 |
| P73 | held | run 25: 3 |
| P74 | held | run 25: 7 |
| P75 | held | run 25: 9 |
| P76 | **broken** on 7d0f4b72 | runs 22: 130, 23: 92, 25: 10, 29: 74; finding 10, gone in run 28 |

## Earlier: from 2ac506ec to 2eb000f9

1. The retry of a load that drops a table got 42710 (P6). New on b2c6389b; gone on 2eb000f9.
2. A stored commit was answered with 28000, beside `NOLOGIN` and paused coordinators (P4, P17). New on 705cfe52, in one scene of six; it did not recur in runs 18 and 25.
3. psycopg's `raise Rollback()` in a nested block silently lost the outer block, since `ROLLBACK TO` was refused (P76). Gone on 2eb000f9.
4. `settle` exited with 0 just after a coordinator's death (P73). Gone on 641f1247.
5. A stream of 18 one-row commits a second stalled a starved cluster of one worker, on e96c6ce4 (unconfirmed; P34, P44). The controller logged "other writers changed the catalog first, 300 times in a row". It did not recur at 10 a second (run 15).
6. A lone `DROP TABLE` ignored its label: see above.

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

An earlier `try-directly`, on e96c6ce4, broke P6 by two known bugs of retries, and was stopped in P7: finding 5. A second copy of run 15 was stopped too. Runs 2 to 7 show that the second history notices the known bugs.
It was changed while it was tried, since runs 2, 3 and 5 missed bugs that they aimed at. The judges noticed all 18 spoilings of run 9's record, and all 10 of run 10's.

- (a) The known bugs of requests, as far as a run met them: stale reads and copies, savepoints, `failed-command-has-written`, five bugs of labels, the time zone at login and two of restores; and finding 3.
- (b) A 40001 for what the judge took for an append; the record did not list deletions that were to be undone, so it cannot be decided.

### The repository's own fault check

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

It **failed a fourth time** on 16056ed9, when other checks filled all 32 cores. The suite and the first pass had passed; the second pass was stopped after that episode.
The grouping took 74 s before the fault, and two at once on two workers of three need about three times that. Both got no answer in 180 s, and the next one was right after 110 s.
That episode alone was then run once on each build, at the same time, on seven cores each. Both passed, and the later build was the slower:

| commit | the grouping alone, before the fault | the two, with the disk hung |
|---|--:|--:|
| 2ac506ec | 48 s | 59 s, 78 s |
| 19500acb | 54 s | 93 s, 97 s |

So the query is slow and not stuck, and this episode needs a machine that runs little else. One pair does not tell whether the difference is chance or a cost of the fixes.

`faults/check --seed 4401 --upgrade-from` failed once, with 55000 in place of 40001. d3df2ed7 mends that. It was run again from b587c5f, on three cores that builds and other clusters used too:

| build | how far | outcome |
|---|---|---|
| 7d0f4b72 | stopped after 49 minutes, in the 15th episode | the upgrade passed, and no answer or load was wrong. But it **failed**: four requests were silent for 180 s, and `system.rebalance()` was stuck as long in `controller_is_cut_off` |
| 64c0cf2c | stopped after the upgrade | no violation |
| 2b7de9cb | only `upgrade` and `controller_is_cut_off`, with the cores to itself | passed |

In the first, moves went on finishing, in 57 to 103 s each, while up to three other clusters shared the cores; and one of the four was a restarted gateway's first listing of `system.loads`, which reads the records one by one.
So starvation is the likely cause, but that is not shown. No run has played all the episodes.

## The repeat on 48e1449a

The saved check passed (26 faults, 1,071 answers, 768 loads). So did `faults/check` with TLS and backups (15 faults, 1,674 answers, 3 restores), an upgrade from cab2c210 with a storm,
and the dense feed with editors, power losses and 20 s of history (12 faults, 6,500 loads). Of the 39 direct trials that were run, 36 held. Those of P32, P36 and P71 fail because they want features refused that now exist.
With `--large`, a grouping missed its limit of 180 s on a machine that gave each worker 0.4 of a core, and so did 02ea900f.
