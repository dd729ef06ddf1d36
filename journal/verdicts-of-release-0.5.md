# Verdicts of release 0.5, at 2535381c

Of P1 to P230, 169 held, 45 held in part, 12 are broken, and 4 were not tried. P231 to P235 are new, and have verdicts too.
No record showed lost data, a wrong answer or a leak. "Held" covers only what the runs asked, and one observation can count for several promises.

The author of this check wrote no product code. A promise counts as broken if a run failed it, or if an [open bug](open-bugs.md) contradicts its sentence. The last check applied the second rule to fewer bugs, so the counts cannot be compared.

    faults/every-promise run DIR --seed N --gib 45 --outside FOLDER    # the runs of faults/everypromise/runs.ini
    faults/every-promise verdicts DIR

All runs shared their cores with other work, at a load of 100 to 500, so they say nothing of speed. **The time did not suffice to repeat all of them at 2535381c.** A verdict that rests on an earlier commit names it.
Five changes to the product came later: 5351464a waits longer for a bulk load's merges, 77940181 names the sides of a join, and 02cb28c6 takes back the shared third. The other two mend a nearest search's plan and [the cutover of joined tiles](bugs/joined-tile-has-one-whole-replica.md).

## What was found

- **Large groupings went silent beside a hung disk** (A1). Two that spilled got no answer in 180 s, while 354 small queries did. Alone, such a grouping took 94 and 138 s on those crowded cores.
  The suspect is the shared third of 952c90da, which [02cb28c6 took back](beside-a-runaway.md#why-the-rule-was-taken-back). With that change, the same seed's first episode gave no silence, and four groupings took 30 to 92 s. That run passed.
  The machine was then far less crowded, since one grouping alone took 32 s. So that proves neither the cause nor the mend, and the verdicts stay.
- **`up` failed beside a feed** with "the snapshot was cleaned up while it was read" (B26). The new case `up-loses-a-race-with-cleaning` showed it in three commands of three at 7017c622, and its control held. a2b3fdc7 mends it, and the case holds (A30).
- **The manual lacks two limits.** `repeat` and `lpad` refuse results of over 16 million characters. The ration of definitions does not count the first 16,384 characters of any change.

## The seven that were broken at the last check

| promise | now |
|---|---|
| P55 | `full-disk-strands-a-merged-segment` holds. The promise is weaker, since the loads that were open at a forced recovery need `system.forget_lost_commits()`. |
| P59 | `refresh-after-a-restore-shows-hidden-rows` holds. |
| P76 | `feature-id-is-null-where-a-property-equals-it` holds. |
| P90 | It is **still broken**, by four open bugs. |
| P94 | It holds only because it was weakened. An `INSERT` still waits where release 0.3 did not. |
| P133 | A new trial of a blurring view's rows and shards fails at 42ea01fd, and holds now. `stored-cells-order-groups` stays, as a listed leak. |
| P177 | `console-result-draws-a-border-beside-its-course` and `console-density-moves-geography-to-greenwich` hold. |

The cases of P59, P76 and P177 are no longer in the repository. They were taken from 42ea01fd and f2506047, and run once each against 2535381c.

## Three failed runs whose records are lost

They ended the work before this check, and are noted as they were told. Their commits and seeds are not known.

1. `promise-check` and `feed-check` each met one 40P01, which their judges do not excuse. See below.
2. `faults/check --backups` failed for two reasons. The segments of writes that were open at a forced recovery were never freed, which [now has a remedy](bugs/forced-recovery-keeps-space.md). And its judge of labels demanded 23G01 of another user, where the manual says 42710.
3. `forced-recovery-freezes-rows` could not run, and four outside trials expected earlier releases. The mended case says `BUG` for 7e613a31, and holds now.

[Changed tests](changed-tests.md#the-checks-of-the-promises-at-release-05) has each replacement, and a second reader's verdict on it.

## Whether PostgreSQL has those deadlocks too

Both workloads take locks in different orders, and both deadlock on PostgreSQL 15. The two lost ones cannot be examined. These trials ran at 42ea01fd:

| trial | PostgreSQL | Geoquilt |
|---|---|---|
| promise-check's `INSERT`, `ALTER TABLE` and `UPDATE`, sent twice at once | the second gets 40P01 | the same |
| twelve of feed-check's own writers of keys, for 120 s, seed 905105 | 4 deadlocks in 18,343 transactions | 1 in 1,968 |
| `try-deadlocks 400 905104`, which sends the same statements to both in step | 86 rounds deadlock | 85 of those, and no other |

So the outside judges are wrong to forbid every 40P01. `faults/every-promise deadlocks` excuses one only by a cycle of waits. It excused those five, and the one of B12.
Of 785 successful transactions in four records that were relabelled as victims, it excused one. That was in a record of promise-check, which has no times of single statements.

## Runs at 2535381c

| run | name | commit | seed | seconds | result |
|---|---|---|--:|--:|---|
| A1 | `check-large` | 2535381c | 905902 | 1022 | **Failed.** With one disk hung, two large groupings were silent for 180 s. It was ended by hand after that first episode. |
| A2 | `feed-and-disks` | 2535381c | 905906 | 740 | Passed. |
| A3 | `feed-and-gateways` | 2535381c | 905905 | 615 | Passed. |
| A4 | `feed-check` | 2535381c | 905907 | 611 | Passed. |
| A5 | `forced-recovery` | 2535381c |  | 118 | Passed. |
| A6 | `promise-check` | 2535381c | 905903 | 1182 | Passed. Its own judge failed it for the space of dropped tables, which a day of history keeps. |
| A7 | `promise-check-without-history` | 2535381c | 905904 | 822 | Passed. |
| A8 | `try-benchmarks` | 2535381c |  | 400 | Passed. |
| A9 | `try-changes-and-backups` | 2535381c |  | 387 | Passed. |
| A10 | `try-clients-and-console` | 2535381c |  | 79 | Passed. |
| A11 | `try-coordinators-and-copies` | 2535381c |  | 640 | Passed. |
| A12 | `try-deadlocks` | 2535381c | 905931 | 544 | Passed. |
| A13 | `try-deployment` | 2535381c |  | 742 | Passed. |
| A14 | `try-directly-1` | 2535381c |  | 576 | Passed. |
| A15 | `try-directly-2` | 2535381c |  | 714 | Passed. |
| A16 | `try-file-loads-under-faults` | 2535381c | 905922 | 321 | Passed. |
| A17 | `try-files-1` | 2535381c |  | 314 | Passed. |
| A18 | `try-files-2` | 2535381c |  | 278 | Passed. |
| A19 | `try-files-3` | 2535381c |  | 300 | Passed. |
| A20 | `try-labels-and-queues` | 2535381c |  | 150 | Passed. |
| A21 | `try-rights-and-history` | 2535381c |  | 105 | Passed. |
| A22 | `try-scarce-and-damaged` | 2535381c |  | 378 | Passed. |
| A23 | `try-sharing-and-limits` | 2535381c |  | 262 | Passed. |
| A24 | `try-statements` | 2535381c |  | 109 | Passed. |
| A25 | `try-values-and-functions` | 2535381c |  | 134 | Passed. |
| A26 | `try-workers-and-zones` | 2535381c |  | 485 | Passed. |
| A27 | `catalog-outage` | 2535381c |  | 80 | Passed. |
| A28 | `forced-recovery` | 2535381c |  | 82 | Passed. |
| A29 | `full-disk-under-a-merge` | 2535381c |  | 80 | Passed. |
| A30 | `slow-up` | 2535381c |  | 148 | Passed. |
| A31 | `try-changes-and-backups` | 2535381c |  | 434 | Passed. |
| A32 | `try-clients-and-console` | 2535381c |  | 92 | Passed. |
| A33 | `try-deadlocks` | 2535381c | 905931 | 586 | Passed. |
| A34 | `try-labels-and-queues` | 2535381c |  | 81 | Passed. |
| A35 | `try-rasters-and-connectors` | 2535381c |  | 74 | Passed. |
| A36 | `try-rights-and-history` | 2535381c |  | 109 | Passed. |
| A37 | `try-statements` | 2535381c |  | 126 | Passed. |
| A38 | `try-values-and-functions` | 2535381c |  | 132 | Passed. |
| A39 | `direct-trials` | 2535381c |  | 105 | Passed. |
| A40 | `feed-check-rolling` | 2535381c | 905950 | 110 | Passed. This was one rolling restart, with a history of 20 s. |
| A41 | `try-turns` | 2535381c | 905925 | 174 | Passed. |
| A42 | `try-watchers-and-chains` | 2535381c | 905924 | 235 | Passed. |

These were not repeated at this commit: `beyond-memory`, `stalls`, `peak`, a whole `feed-check-with-short-history`, and six of the seven episodes of `check-large`. `check-backups` had reached its last episode, and ended without a verdict. A few trials ran twice, because two queues held them.

## Earlier runs

| run | name | commit | seed | seconds | result |
|---|---|---|--:|--:|---|
| B1 | `check-with-labels` | 42ea01fd | 905103 |  | Passed. This was `faults/check --backups` with `label_is_reused`, `storm`, `catalog_goes_back`, `coordinator_is_gone` and `lagging_coordinator`. |
| B2 | `feed-check-with-short-history` | 42ea01fd | 905101 |  | Passed. |
| B3 | `promise-check` | 42ea01fd | 905102 |  | **Failed.** Its only violation was the space of dropped tables, under a day of history. |
| B4 | `try-changes-and-backups` | 42ea01fd |  | 386 | **Failed.** The new trial had two mistakes of its own: it sought another word in a notice, and sent an empty list of statements. |
| B5 | `try-clients-and-console` | 42ea01fd |  | 128 | Passed. |
| B6 | `try-files` | 42ea01fd |  | 975 | Passed. |
| B7 | `try-labels-and-queues` | 42ea01fd |  | 173 | Passed. |
| B8 | `try-rasters-and-connectors` | 42ea01fd |  | 135 | **Failed.** ADBC lacked a Python module, and did not start. |
| B9 | `try-rights-and-history` | 42ea01fd |  | 89 | Passed. |
| B10 | `try-statements` | 42ea01fd |  | 146 | Passed. |
| B11 | `try-values-and-functions` | 42ea01fd |  | 170 | Passed. |
| B12 | `promise-check-without-history` | 42ea01fd | 905304 | 670 | Passed. Its own judge failed it for one 40P01, which has a cycle. |
| B13 | `try-changes-and-backups` | 42ea01fd |  | 445 | **Failed.** The new trial of P235 made its row with `repeat`, which refuses over 16 million characters. It now sends the row. |
| B14 | `try-coordinators-and-copies` | 42ea01fd |  | 948 | Passed. |
| B15 | `try-deployment` | 42ea01fd |  | 864 | Passed. |
| B16 | `try-directly` | 42ea01fd |  | 1609 | **Failed.** The restore of P61 asked for `--stored`, as P205 says, because of an earlier trial's load. With that option it restored the backup whole. |
| B17 | `try-rasters-and-connectors` | 42ea01fd |  | 113 | Passed. |
| B18 | `try-rights-and-history` | 42ea01fd |  | 102 | Passed. |
| B19 | `try-scarce-and-damaged` | 42ea01fd |  | 454 | Passed. |
| B20 | `try-sharing-and-limits` | 42ea01fd |  | 522 | **Failed.** The trial of P184 did not count that each change's first 16,384 characters are free, which the manual did not say. |
| B21 | `try-workers-and-zones` | 42ea01fd |  | 665 | **Failed.** `status` once could not reach the catalog in time, at a load of 350. The cause was not sought. |
| B22 | `feed` | 42ea01fd | 905405 | 1316 | Passed. |
| B23 | `forced-recovery` | 42ea01fd |  | 187 | Passed. |
| B24 | `try-benchmarks` | 42ea01fd |  | 437 | Passed. |
| B25 | `try-file-loads-under-faults` | 42ea01fd | 905421 | 350 | Passed. |
| B26 | `try-turns` | 42ea01fd | 905424 | 78 | **Failed.** `up` failed beside a feed, which is the new bug above. |
| B27 | `try-watchers-and-chains` | 42ea01fd | 905423 | 228 | Passed. |
| B28 | `check-backups` | 7f7668ac | 905501 | 1232 | Passed. |
| B29 | `stalls` | 7f7668ac | 905509 | 876 | **Failed.** It was ended by hand after four of eight faults. Its judge found no broken promise in 16,686 requests, but a wait of 67 s, and of 31 s without any fault. |
| B30 | `promise-check-without-history` | 7017c622 | 905604 | 725 | Passed. |
| B31 | `try-rasters-and-connectors` | 7017c622 |  | 119 | Passed. |
| B32 | `try-statements` | 7017c622 |  | 141 | Passed. |
| B33 | `beyond-memory` | 7017c622 | 905709 | 1191 | **Failed.** It demands the space of dropped tables, and ran with a day of history. Its 1,221 answers were right. |
| B34 | `peak` | 7017c622 | 905810 | 285 | Passed. It offered Peak's 200 queries and 200 loads a second to 6 workers. No write or checked answer was wrong, and nearly every target of time was missed. |

## Promises

The brackets give up to five runs that passed a promise, with their number of checks if they count those.

- P1: held (A2, A3, A4 × 1,874, A6 × 136, A7 × 111).
- P2: held in part (A14 × 7). The wait of an hour for an advancing copy is not tried.
- P3: held (A2, A3, A4 × 2,660, A6 × 264, A7 × 254).
- P4: held (A2, A3, A4 × 2,629, A6 × 205, A7 × 44).
- P5: held (A4 × 2,622, A6 × 16, A7 × 5, A14 × 2, A40 × 976).
- P6: held (A2, A3, A4 × 3,040, A6 × 151, A7 × 90).
- P7: held (A2, A3, A4 × 4,637, A6 × 77, A7 × 54).
- P8: held (A4 × 246, A6 × 10, A7 × 4, A20 × 22, A34 × 22).
- P9: held (A14 × 3).
- P10: **broken**: an append with an explicit `nextval` gets 40001 beside a restart of that sequence (`appends-can-conflict`). It held otherwise (A4 × 1,692, A6 × 164, A7 × 27, A40 × 444).
- P11: held (A2, A3, A4 × 2,458, A6 × 264, A7 × 254).
- P12: held (A4 × 2,331, A6 × 21, A7 × 17, A14 × 5, A40 × 883).
- P13: held (A4 × 37, A6 × 52, A7 × 74, A40 × 22).
- P14: held (A14 × 2, A16 × 47).
- P15: held (A14 × 6, A16 × 47).
- P16: held (A14 × 6).
- P17: held (A4 × 17, A6 × 43, A7 × 24, A14 × 30).
- P18: held (A2, A3, A4 × 7,026, A6 × 264, A7 × 254).
- P19: held (A2, A3, A4 × 1,322, A6 × 398, A7 × 363).
- P20: held (A2, A4 × 1, A6 × 226, A7 × 233).
- P21: held (A6 × 17, A7 × 13).
- P22: held (A6 × 21, A7 × 11, A14 × 9).
- P23: held (A2, A3, A4 × 2,653, A6 × 26, A7 × 19).
- P24: held (A4 × 390, A6 × 85, A7 × 73, A40 × 123).
- P25: held (A4 × 366, A6 × 6, A7 × 9, A40 × 105).
- P26: held (A6 × 16, A7 × 18, A14 × 7).
- P27: held (A6 × 181, A7 × 181).
- P28: **broken**: on crowded cores, two large groupings beside a hung disk got no answer in 180 s, in one run. It held otherwise (A2, A4 × 2,428, A6 × 49, A7 × 72).
- P29: held in part (A4 × 859, A8 × 7, A40 × 260). Only lattice shapes, the fault check's joins and Atlas's answers are compared here; the suite compares more.
- P30: held (A6 × 14, A7 × 11).
- P31: held (A6 × 12, A7 × 7).
- P32: held (A39).
- P33: **broken**: in the run that broke P28. It held otherwise (A4 × 5,099, A6 × 1,756, A7 × 704, A40 × 907).
- P34: **broken**: in the run that broke P28. It held otherwise (A6 × 614, A7 × 334).
- P35: **broken**: the first joins after a load miss the balance, as the benchmarks say (`work-is-not-equal`). It held otherwise (A8 × 3).
- P36: held (A6 × 35, A7 × 18, A39).
- P37: held (A14 × 4).
- P38: held (A14 × 6).
- P39: held (A14 × 9).
- P40: held (A14 × 3).
- P41: held in part (A23 × 22). The long queries beside it fill no heap.
- P42: held (A14 × 8).
- P43: **broken**: in the run that broke P28. It held otherwise (A3, A4 × 2,428, A6 × 9, A7 × 7).
- P44: held (A2, A4 × 14, A6 × 15, A7 × 12, A14 × 1).
- P45: held (A2, A4 × 1, A6 × 2, A7 × 1).
- P46: held (A6 × 13, A7 × 34).
- P47: held (A14 × 4).
- P48: held (A2, A4 × 2).
- P49: **broken**: a worker without other replicas believes another cluster's segment of release 0.1 (`foreign-segment-of-0.1-is-believed`). It held otherwise (A11 × 12).
- P50: held in part (A5, A28). Only a catalog that went back as a whole, and a forced recovery that loses nothing, are tried.
- P51: **broken**: in the run that broke P28. It held otherwise (A6 × 31, A7 × 60).
- P52: held in part (A22 × 2). Only the direct trial ran; the episodes of `faults/check --large` were not reached.
- P53: held (A40 × 1,785).
- P54: held (A26 × 7).
- P55: held (A7 × 1, A29).
- P56: held (A4 × 1, A6 × 6, A7 × 6).
- P57: held (A4 × 1, A11 × 12).
- P58: held (A6 × 21, A7 × 14).
- P59: held (A6 × 16, A7 × 14, A15 × 8).
- P60: held (A15 × 7).
- P61: **broken**: after a forced recovery, a lost column of release 0.3 can show in a later one (`lost-column-of-0.3-shows-in-another`). It held otherwise (A13 × 4, A15 × 6).
- P62: held (A15 × 2).
- P63: held (A15 × 5).
- P64: held (A4 × 442, A15 × 5, A40 × 142).
- P65: held (A4 × 442, A15 × 5, A40 × 142).
- P66: held (A15 × 2).
- P67: held (A15 × 5).
- P68: held (A15 × 3).
- P69: held (A15 × 6).
- P70: held (A15 × 2).
- P71: held in part (A39). The demo and the tutorial's loads are run, but not `geoquilt test`.
- P72: held (A15 × 5, A30).
- P73: held (A15 × 3).
- P74: held (A4 × 104, A15 × 7, A40 × 24).
- P75: held (A15 × 9).
- P76: held (A15 × 10).
- P77: held (A2, A3, A4 × 7,026, A40 × 2,235).
- P78: held (A2, A4 × 2).
- P79: held (A4 × 1,739, A40 × 677).
- P80: held in part (A4 × 859, A22 × 4, A40 × 260). Three replicas, a disjoint tiling and each pair once are checked, but not what is sent.
- P81: held in part (A22 × 4). Only 18 small workers are tried; the runs on many machines are in docs/scale.md.
- P82: held (A2, A3, A4 × 404, A40 × 153).
- P83: held (A4 × 131, A23 × 6, A40 × 45).
- P84: held in part (A4 × 1,739, A23 × 6, A40 × 677). The 400,000 labels are not tried.
- P85: held (A4 × 1,463, A10 × 5, A32 × 5, A40 × 437).
- P86: held (A2, A3, A4 × 1,603, A40 × 576).
- P87: held in part (A23 × 4). The 4,096 rows and a read after a write are tried, but not the other bounds or the 55 ms.
- P88: held (A2, A4 × 1,603, A40 × 576).
- P89: held (A2, A3, A4 × 66).
- P90: **broken**: some waits end in 40001, 40P01 or 0A000 where PostgreSQL answers (`nested-subquery-fails-after-a-wait`, `definitions-conflict-where-postgresql-waits`, `passing-insert-deadlocks-with-a-reload` and `waiter-fails-after-two-changes-of-type`). It held otherwise (A4 × 1,454, A40 × 612).
- P91: held (A3, A4 × 491, A12, A33, A40 × 206).
- P92: held (A3, A4 × 482, A40 × 68).
- P93: held (A4 × 503, A40 × 114).
- P94: held (A24 × 3, A37 × 3).
- P95: held (A4 × 789, A40 × 267).
- P96: held (A24 × 1, A37 × 1).
- P97: held (A24 × 5, A37 × 5).
- P98: held (A24 × 14, A37 × 14).
- P99: held (A2, A3, A4 × 659, A40 × 266).
- P100: held (A2, A3, A4 × 92, A40 × 35).
- P101: held (A4 × 1,349, A40 × 521).
- P102: held (A4 × 2,346, A40 × 800).
- P103: held (A24 × 8, A37 × 8).
- P104: held (A24 × 8, A37 × 8).
- P105: held (A24 × 24, A37 × 24).
- P106: held (A24 × 24, A37 × 24).
- P107: held (A4 × 1,598, A40 × 480).
- P108: held (A24 × 11, A37 × 11).
- P109: held (A4 × 638, A40 × 209).
- P110: held (A24 × 30, A37 × 30).
- P111: held (A24 × 10, A37 × 10).
- P112: held (A25 × 86, A38 × 86).
- P113: held (A25 × 86, A38 × 86).
- P114: held (A24 × 16, A37 × 16).
- P115: held (A24 × 4, A37 × 4).
- P116: held (A24 × 48, A37 × 48).
- P117: held (A25 × 36, A38 × 36).
- P118: held (A25 × 23, A38 × 23).
- P119: held in part (A25 × 30, A38 × 30). 27 transformations and two added systems are compared.
- P120: held (A25 × 18, A38 × 18).
- P121: held in part (A25 × 120, A38 × 120). Every listed `ST_` name exists, and about 170 functions are compared on a few values.
- P122: held (A25 × 9, A38 × 9).
- P123: held (A25 × 8, A38 × 8).
- P124: held in part (A25 × 11, A38 × 11). The `h3` extension is not there to compare with.
- P125: held (A24 × 22, A37 × 22).
- P126: held (A24 × 22, A37 × 22).
- P127: held (A4 × 983, A40 × 308).
- P128: held (A4 × 1,308, A40 × 407).
- P129: held (A21 × 12, A36 × 12).
- P130: held in part (A21 × 13, A36 × 13). The 4,000 grants and the 10,000 members are not tried.
- P131: held (A4 × 866, A40 × 265).
- P132: held in part (A21 × 15, A36 × 15). The console is not tried.
- P133: held (A21 × 12, A36 × 12).
- P134: held (A4 × 728, A40 × 224).
- P135: held (A4 × 728, A40 × 224).
- P136: held (A2, A3, A4 × 2,866, A40 × 912).
- P137: held (A21 × 6, A36 × 6).
- P138: held (A4 × 1,330, A40 × 470).
- P139: held (A21 × 6, A36 × 6).
- P140: held (A21 × 4, A36 × 4).
- P141: held (A4 × 1,314, A40 × 435).
- P142: held (A4 × 638, A40 × 209).
- P143: held (A2, A3, A4 × 785, A40 × 217).
- P144: held in part (A21 × 3, A36 × 3). The space is not measured.
- P145: held in part (A26 × 10). The loss of a zone is tried, with what `status` names before and after.
- P146: held in part (A26 × 10). The copying after 15 minutes is not awaited.
- P147: held in part (A26 × 10). Only the answers during starts, moves and warm-ups are checked.
- P148: held (A2, A3, A4 × 2,234, A40 × 695).
- P149: held in part (A26 × 5). Only the deletion is tried.
- P150: held (A2, A4 × 2,115, A40 × 687).
- P151: held in part (A26 × 3). The rate of a repair is not measured.
- P152: held (A26 × 4).
- P153: held in part (A11 × 12). Only another cluster's copy is tried.
- P154: held in part (A5, A11 × 12, A28). An empty replacement and a forced recovery are tried, but not `abandoned/`.
- P155: held (A11 × 2).
- P156: held (A11 × 6).
- P157: held (A11 × 6).
- P158: held in part (A22 × 4). The counters are not tried.
- P159: held (A13 × 2).
- P160: held (A17 × 15).
- P161: held (A17 × 8).
- P162: held in part (A17 × 6). A mock stands for S3, and verifies no signature.
- P163: held (A17 × 2).
- P164: held (A18 × 6).
- P165: held (A18 × 5).
- P166: held (A18 × 6).
- P167: held (A18 × 9).
- P168: held (A19 × 3).
- P169: held (A19 × 6).
- P170: held (A16 × 47, A19 × 8).
- P171: held (A16 × 47, A19 × 6).
- P172: held (A19 × 6).
- P173: held (A10 × 5, A32 × 5).
- P174: held (A10 × 5, A32 × 5).
- P175: held (A10 × 3, A32 × 3).
- P176: **broken**: behind a transaction pooler, one client's failed `COMMIT` is repeated to another (`failed-commit-is-repeated-behind-a-pooler`). It held otherwise (A10 × 5, A32 × 5).
- P177: held in part (A10 × 4, A32 × 4). The console is asked over HTTP, and nothing is drawn.
- P178: held in part (A10 × 6, A32 × 6). The console is asked over HTTP, and nothing is drawn.
- P179: held in part (A10 × 5, A32 × 5). The 12 hours and the 200 requests in all are not tried.
- P180: held in part (A23 × 22). The quarter is not measured.
- P181: held (A22 × 2, A23 × 6).
- P182: held (A23 × 4).
- P183: held (A23 × 8).
- P184: **broken**: connections that send nothing can block the console (`silent-sockets-block-the-console`). It held otherwise (A23 × 6).
- P185: held (A13 × 9).
- P186: held (A13 × 7).
- P187: held in part (A13 × 4). A full stop from release 0.3 is tried; no two releases exist that may be mixed.
- P188: held in part (A13 × 7). Nodes of the archive are started by hand on one machine, without systemd.
- P189: held in part (A13 × 8). Two small clusters are tried, and the default heaps of one.
- P190: held in part (A26 × 17). The metrics exist and four have true values, but Prometheus does not evaluate the rules.
- P191: held in part (A8 × 11). Only `bench check` is given a wrong answer.
- P192: not tried. The rate needs a quiet core, and Peak needs many machines.
- P193: held (A8 × 7).
- P194: held (A21 × 2, A36 × 2).
- P195: held (A21 × 2, A36 × 2).
- P196: held (A9 × 6, A31 × 6, A42).
- P197: held (A42).
- P198: held (A9 × 6, A31 × 6).
- P199: held (A9 × 9, A31 × 9).
- P200: held (A9 × 8, A31 × 8, A42).
- P201: held (A9 × 8, A31 × 8).
- P202: held (A9 × 8, A31 × 8).
- P203: held in part (A9 × 11, A31 × 11). MinIO stands for S3, with small files.
- P204: held (A9 × 11, A31 × 11).
- P205: held (A9 × 6, A31 × 6).
- P206: held (A9 × 2, A31 × 2).
- P207: held (A35 × 4).
- P208: held in part (A35 × 6). One raster of bytes is compared; the suite compares more.
- P209: held in part (A35 × 4). The plan and the answers are checked, but not which tiles are read.
- P210: held (A35 × 3).
- P211: held (A35 × 5).
- P212: held (A35 × 1).
- P213: held (A35 × 1).
- P214: not tried. No run starts pygeoapi.
- P215: not tried. No run starts martin or pg_tileserv, or sends their statements.
- P216: held (A35 × 4).
- P217: held (A35 × 4).
- P218: held (A35 × 2).
- P219: held (A20 × 4, A34 × 4).
- P220: held in part at a82eb03f (`AdmissionTest`). Only that test was run, which has no cluster.
- P221: held (A20 × 7, A34 × 7).
- P222: held in part (A3, A41). The loads and answers are judged, but the 0.3 s is not.
- P223: held in part (A3). The loads and answers are judged, but the 0.6 s is not.
- P224: held in part (A3). No update is lost, but the 10 s and the 1.2 s are not measured.
- P225: not tried. The run of `stalls` was ended before it stranded a gateway.
- P226: held in part (A3). Short pauses are tried, but none that lasts for `--repair-after`.
- P227: held (A9 × 2, A31 × 2).
- P228: held in part at a82eb03f (`HotRegionsTest`). Only that test was run, which has no cluster.
- P229: held in part at a82eb03f (`MeasuredWorkTest`). Only that test was run, which has no cluster.
- P230: held in part (A20 × 3, A34 × 3). The columns and the call are tried, but no move is due that the call would prevent.
- P231: held (A27).
- P232: held (A13 × 3).
- P233: held (A24 × 3, A37 × 3).
- P234: not tried. No run asks `/ready` of such a gateway.
- P235: held (A9 × 4, A31 × 4).
