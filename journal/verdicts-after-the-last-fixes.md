# Verdicts at bd6a6e5b and 552d1560

Of P1 to P195, 153 held, 32 held in part, 7 were broken, 2 stayed undecided, and 1 was not tried.
"Held" covers only what the runs asked, and one observation can count for several promises. Most [open bugs](open-bugs.md) were not run again, so "held" does not refute them.
No record showed lost data or a wrong answer. One bug is new, and costs only space. A name in a verdict's brackets is a file of direct trials in `faults/cases`.

## Runs

All ran on 18 cores of a busy machine, three to five at once, with `-XX:TieredStopAtLevel=1`. So they say little about speed. No check was changed.

Most ran at bd6a6e5b. G and `try-files` ran at 7c82db45, which has the last fixes of `load`. At 552d1560, which adds only a fix of `restore --snapshot`, ran F's P59 to P61,
`try-deployment`'s P61 and P186 (which also held at bd6a6e5b), `direct-trials`, and the cases of P59, P76, P163, P166, P186 and P195.

- A: `GEOQUILT_HISTORY=20s feed-check/check run DIR --seed 882102 --seconds 400`. It had 26 faults, and passed.
- B: `GEOQUILT_HISTORY=0 promise-check/check run DIR --seed 882101 --seconds 420`, with 32 faults, 871 loads and 1,178 answers. **Failed** for two reasons:
  - P55: a worker still had one segment 180 s after all tables were dropped. Its disk had filled between a merge's segment and its list of layers. This is the new [`full-disk-strands-a-merged-segment`](bugs/full-disk-strands-a-merged-segment.md), whose case showed it in 2 of 2 runs, and held without the full disk.
  - P33: one 40P01. It hit a load of `INSERT`, `ALTER TABLE` and `UPDATE` that was sent twice at once, so it was a true deadlock of two table locks.
- C: `faults/feed run DIR --seed 882103 --editors --workers 5`, with nine episodes and 14 faults. Passed, with 11,660 acknowledged writes; the slowest took 25 s. A first start was ended by hand after a minute to save memory, and was not judged.
- E: `GEOQUILT_HISTORY=20s mark-check run FILE 882104 300`, with 16 faults and 3,266 acknowledged transactions. Passed, without any 40P01. It excuses every 40001, of which there were 557.
- F: `promise-check/try-directly`, without its outdated P32, P36 and P71. **Failed** P8, whose trial expects the behaviour of an earlier release.
- G: `SEED=882105 try-file-loads-under-faults`. It had 18 faults of nodes and 24 killed commands, and passed, with 102 loads and 589 reads.
- I: the cases that earlier checks named for P33, P37, P38, P50, P51, P76, P120, P133, P138, P163, P166, P194 and P195, once each. All hold, as does `list-protected-after-a-snapshot-opens-a-view` (P186). The open cases of P59 and P76 still show their bugs.
  The output of an earlier run of `second-undrop-replaces-the-first`, at 7c82db45, was overwritten unread.

Of the direct trials, these **failed**:

- P158, and the cause is not proven. After 37 snapshots a commit got 53400, but the next `INSERT` was accepted, and its row was stored once. A commit waits 15 s for room, so the catalog may have fallen below its limit meanwhile.
  A copy of the trial that prints the error got "the catalog is full" after 38 snapshots, and then a refusal of the `INSERT`. That does not undo the failure.
- `try-workers-and-zones` and the first trial of `try-coordinators-and-copies` could not start a cluster, since its port was still taken, probably by a killed gateway of the file before. They had tried nothing, and held on other ports.
- `direct-trials` was killed after 25 s to save memory, before any verdict. Run again with room, it held.

B's judge noticed 19 of 20 ways of spoiling its record. It did not charge a failed query to P28: that query fell into a rolling restart, for which the judge's code names P53 instead. A's judge noticed all 21, and E's all 10. C's was not tested.

## Promises

- P1: held (A 5,989, B 872, C, E)
- P2: held (F 7)
- P3: held (A 6,490, B 942, C, E)
- P4: held (A 2,275, B 289, C, E)
- P5: held (A 8,147, B 84, E, F 2)
- P6: held (A 7,287, B 573, C, E, F 8)
- P7: held (A 12,418, B 393, E, F 2)
- P8: held (A 706, B 32, F 14); in F another user got 42710, as transactions.md now says
- P9: held (F 3)
- P10: held (A 3,102, B 221)
- P11: held (A 7,199, B 942, C, E)
- P12: held (A 7,226, B 120, E, F 5)
- P13: held (A 139, B 926)
- P14: held (F 2, G)
- P15: held (F 6, G)
- P16: held (F 6)
- P17: held (A 2, B 155, F 30)
- P18: held (A 15,773, B 942, C, E)
- P19: held (A 3,826, B 1,813, C, E)
- P20: held (A 1, B 592)
- P21: held (B 38)
- P22: held (B 34, F 9)
- P23: held (A 8,315, B 127)
- P24: held (A 951, B 190)
- P25: held (A 879, B 14)
- P26: held (B 30, F 7)
- P27: held (B 583)
- P28: held (A 9,833, B 631)
- P29: held in part (A 2,040, `try-benchmarks`); points in squares, and Atlas's ten answers against PostGIS's
- P30: held (B 60)
- P31: held (B 42)
- P32: held (`direct-trials`)
- P33: held (A 3,690, B 3,415, I); B's 40P01 was a true deadlock
- P34: held (B 1,107)
- P35: held in part (`try-benchmarks`); a giant of 300,000 vertices and 10 million pairs met their limits. The balance is undecided: 1.2 to 2.3 for warm joins of 7 to 14 ms on crowded cores, and `work-is-not-equal` is open
- P36: held (B 90, `direct-trials`)
- P37: held (F 4, I)
- P38: held (F 6, I)
- P39: held (F 9)
- P40: held (F 3); but `sorted-copy-runs-out-of-memory` is open
- P41: held in part (`try-sharing-and-limits`); beside 70 long queries that filled no heap
- P42: held (F 8)
- P43: held (A 9,833, B 16)
- P44: held (A 19, B 24, C, F 1)
- P45: held (A 1, B 3, C)
- P46: held (B 487)
- P47: held (F 4)
- P48: held in part (A 2, C); old disks and a torn log
- P49: held (`try-coordinators-and-copies`)
- P50: held in part (I); only `running-nodes-miss-a-catalog-that-went-back`
- P51: held (B 708, I)
- P52: held (`try-scarce-and-damaged`)
- P53: held (A 1,583, B 228)
- P54: held (`try-workers-and-zones`)
- P55: broken: `full-disk-strands-a-merged-segment` (new), in B and in its own case
- P56: held (A 1, B 19)
- P57: held (A 1, `try-coordinators-and-copies`)
- P58: held (B 28)
- P59: broken: the open `refresh-after-a-restore-shows-hidden-rows`; otherwise held (B 16, F 8)
- P60: held (F 7)
- P61: held (F 6, `try-deployment`)
- P62: held (F 2)
- P63: held (F 5)
- P64: held (A 760, F 5)
- P65: held (A 760, F 5)
- P66: held (F 2)
- P67: held (F 5)
- P68: held (F 3)
- P69: held (F 6)
- P70: held (F 2)
- P71: held in part (`direct-trials`); the demo and the tutorial; not `test`
- P72: held (F 5)
- P73: held (F 3)
- P74: held (A 171, F 7)
- P75: held (F 9)
- P76: broken: the open `feature-id-is-null-where-a-property-equals-it`; otherwise held (F 10, I)
- P77: held (A 15,773, C, E)
- P78: held (A 2, C)
- P79: held (A 5,666)
- P80: held in part (A 2,040, `try-scarce-and-damaged`); three replicas, a disjoint tiling, and each pair once; not what is sent
- P81: undecided: these cores cannot hold 400 workers. 18 small ones answered rightly, also with one killed (`try-scarce-and-damaged`)
- P82: held (A 1,193, C)
- P83: held (A 338, `try-sharing-and-limits`)
- P84: held in part (A 5,666, `try-sharing-and-limits`); the last 20,000 and a labelled one; not the 400,000
- P85: held (A 3,590, `try-clients-and-console`)
- P86: held (A 4,296, C)
- P87: held in part (`try-sharing-and-limits`); the 4,096 rows and a read after a write; not the other limits or the 55 ms
- P88: held (A 4,296, C)
- P89: held (A 105, C, E)
- P90: broken: the open `nested-subquery-fails-after-a-wait`, not run; otherwise held (A 6,427, E)
- P91: held (A 2,262, C, E)
- P92: held (A 666); in the stronger form of transactions.md
- P93: held (A 941)
- P94: broken: as listed, and withdrawn by transactions.md, whose form held (`try-statements`)
- P95: held (A 1,701, E)
- P96: held (`try-statements`)
- P97: held (`try-statements`); with the limits that transactions.md now gives
- P98: held (`try-statements`)
- P99: held (A 2,539, C, E)
- P100: held (A 428, E)
- P101: held (A 4,525, E)
- P102: held (A 5,560, E)
- P103: held (`try-statements`)
- P104: held (`try-statements`)
- P105: held (`try-statements`)
- P106: held (`try-statements`)
- P107: held (A 3,733)
- P108: held (`try-statements`)
- P109: held (A 1,260, E)
- P110: held (`try-statements`)
- P111: held (`try-statements`)
- P112: held (`try-values-and-functions`)
- P113: held (`try-values-and-functions`)
- P114: held (`try-statements`)
- P115: held (`try-statements`)
- P116: held (`try-statements`)
- P117: held (`try-values-and-functions`)
- P118: held (`try-values-and-functions`); but a Z or M of NaN gives 0A000, on purpose
- P119: held in part (`try-values-and-functions`); 27 transformations and two added systems
- P120: held (I, `try-values-and-functions`)
- P121: held in part (`try-values-and-functions`); every listed `ST_` name exists; about 100 of them and 70 of PostgreSQL's were compared, on few values
- P122: held (`try-values-and-functions`)
- P123: held (`try-values-and-functions`)
- P124: held in part (`try-values-and-functions`); 11 checks; the `h3` extension was not there to compare with. A disk of 101 gives 22023
- P125: held (`try-statements`)
- P126: held (`try-statements`)
- P127: held (A 1,808)
- P128: held (A 2,240, E)
- P129: held (`try-rights-and-history`); a loader also cannot truncate or drop it
- P130: held in part (`try-rights-and-history`); not the 4,000 grants or the 10,000 members
- P131: held (A 1,480)
- P132: held in part (`try-rights-and-history`); not the console
- P133: broken: the open `shards-follow-hidden-places`, not run; otherwise held (I, `try-rights-and-history`)
- P134: held (A 1,190)
- P135: held (A 1,190)
- P136: held (A 4,440, C)
- P137: held (`try-rights-and-history`)
- P138: held (A 1,747, I)
- P139: held (`try-rights-and-history`)
- P140: held (`try-rights-and-history`); in the stronger form of history.md
- P141: held (A 2,641)
- P142: held (A 1,260)
- P143: held (A 1,630, C)
- P144: held in part (`try-rights-and-history`); not the space
- P145: held in part (`try-workers-and-zones`); a zone's loss, and what `status` names before and after
- P146: held (`try-workers-and-zones`)
- P147: held in part (`try-workers-and-zones`); only the answers during starts, moves and warm-ups
- P148: held (A 4,971)
- P149: held in part (`try-workers-and-zones`); only the deletion
- P150: held (A 3,377)
- P151: held in part (`try-workers-and-zones`); not the rate of a repair
- P152: held (`try-workers-and-zones`)
- P153: held in part (`try-coordinators-and-copies`); only another cluster's copy
- P154: held in part (`try-coordinators-and-copies`); an empty replacement and a forced recovery; not `abandoned/`
- P155: held (`try-coordinators-and-copies`)
- P156: held (`try-coordinators-and-copies`)
- P157: held (`try-coordinators-and-copies`)
- P158: undecided: its trial failed, see above; not the counters
- P159: held (`try-deployment`)
- P160: held (`try-files`)
- P161: held (`try-files`); a Darwin Core table without a header is refused, with advice
- P162: held in part (`try-files`); a local mock, which does not verify signatures
- P163: held (I, `try-files`)
- P164: held (`try-files`)
- P165: held (`try-files`)
- P166: held (I, `try-files`)
- P167: held (`try-files`)
- P168: held (`try-files`)
- P169: held (`try-files`)
- P170: held (G, `try-files`)
- P171: held (G, `try-files`)
- P172: held (`try-files`)
- P173: held (`try-clients-and-console`)
- P174: held (`try-clients-and-console`)
- P175: held (`try-clients-and-console`)
- P176: held in part (`try-clients-and-console`); asyncpg, ogr2ogr, QGIS, PgBouncer and comments; not the replayed queries
- P177: broken: the open `console-result-draws-a-border-beside-its-course` and `console-density-moves-geography-to-greenwich`, not run; otherwise held (`try-clients-and-console`)
- P178: held in part (`try-clients-and-console`); over HTTP; not the drawn pages
- P179: held in part (`try-clients-and-console`); not the 12 hours or the 200 in all
- P180: held in part (`try-sharing-and-limits`); a user with no query did not wait; not the quarter
- P181: held (`try-sharing-and-limits`, `try-scarce-and-damaged`)
- P182: held (`try-sharing-and-limits`)
- P183: held (`try-sharing-and-limits`)
- P184: held in part (`try-sharing-and-limits`); the console counts a connection only from its first byte, and silent ones were not tried
- P185: held (`try-deployment`)
- P186: held (`try-deployment`)
- P187: held in part (`try-deployment`); a stop and start from 0.3; not a rolling restart, as no other 0.4 exists
- P188: held in part (`try-deployment`); the archive, with nodes started by hand on one machine; not systemd
- P189: held in part (`try-deployment`); two small clusters, and the default heaps of one
- P190: held in part (`try-workers-and-zones`); the metrics exist, and four have true values; Prometheus did not evaluate the rules; a label is in the logs
- P191: held in part (`try-benchmarks`); `mix` and `hard` were not given a wrong answer; `check` was
- P192: not tried: it needs a quiet core
- P193: held (`try-benchmarks`)
- P194: held (I)
- P195: held (I)
