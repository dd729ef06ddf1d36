# Verdicts at 8d7baa90

Of P1 to P195, 154 held, 34 held in part, 5 were broken, 1 stayed undecided, and 1 was not tried.
"Held" covers only what the runs asked, and one observation can count for several promises. The [open bugs](open-bugs.md) were not run again, so "held" does not refute them, nor what other tests of the same day found.
No record showed lost data or a wrong answer. A name in a verdict's brackets is a file of direct trials in `faults/cases`.

## Runs

All ran on six cores, three to five at once, with `-XX:TieredStopAtLevel=1`. So they say little about speed.

- A: `GEOQUILT_HISTORY=20s feed-check/check run DIR --seed 771901 --seconds 400`, with 26 faults. Passed. A first start lacked `PROMISE_CHECK`, and ran nothing.
- B: `GEOQUILT_HISTORY=0 promise-check/check run DIR --seed 771902 --seconds 420`, with 28 faults, 907 loads and 1,136 answers. **Failed** for three 40P01s, which it charges to P13, P33, P46 and P51.
  Each hit a load of `INSERT`, `ALTER TABLE` and `UPDATE` that was sent twice at once, so it was a true deadlock of two table locks. Nothing else was wrong.
- C: `faults/feed run DIR --seed 771903 --editors --workers 5`, with nine episodes and 14 faults. Passed, with 7,290 acknowledged writes; the slowest took 40 s.
- E: `GEOQUILT_HISTORY=20s mark-check run FILE 771904 300`, with 13 faults and 1,707 acknowledged transactions. Passed, but it excuses every 40P01.
  **One 40P01 is unexplained:** a lone `INSERT` into a table without keys got it beside `BEGIN; DELETE; ALTER TABLE ADD CONSTRAINT`, both at a gateway that had just restarted. Three tries, one with 3,111 inserts beside 20 restarts of gateways, did not repeat it.
- F: `promise-check/try-directly`, without its outdated P32, P36 and P71. **Failed** P8, whose trial expects the behaviour of an earlier release.
- G: `SEED=771905 try-file-loads-under-faults`, with 15 faults of nodes and 30 killed commands. Passed, with 55 loads and 572 reads.
- I: the cases that the last check named as breaking P33, P37, P38, P51, P76, P138, P163 and P166, and those of P50, P194 and P195, once each. All hold.

Each judge noticed every way of spoiling its record: A, C, E, and B, which already had its 40P01s.

The direct trials are new, and these **failed at first** and were changed:

- Mistakes of the trial: P154 (it started no gateway), P179, P181 (an unmount), P183 (a heap of many GiB, and a text too near the limit), P185 (a message's wording), P145 and P190 (`status`'s wording; a metric of zero is absent), P191 (too small a scale), P97 (psycopg hid the 40000 that psql shows) and P184 (a file descriptor, and 32 million for 32 Mi).
- Expectations that went beyond the manual: P120 (settings are refused with 22023 or 42704), P124 (22023), P121 (the last bit of `cbrt`), and P161 (columns keep the header's names).
- Expectations that were dropped, as the verdicts say: P118, P121's two refusals, P130's limit, P161 without a header, and P184's silent connections. P120's find has its own case.
- P54: the first refusal named no table, since it met a lost tile without rows. One named it within 104 s, and the trial was changed to wait for that. Since a23970c9, the first refusal must name it.

## Promises

- P1: held (A 4,826, B 909, C, E)
- P2: held (F 7)
- P3: held (A 5,471, B 940, C, E)
- P4: held (A 1,708, B 319, C, E)
- P5: held (A 6,556, B 87, E, F 2)
- P6: held (A 5,766, B 551, C, E, F 8)
- P7: held (A 9,903, B 378, E, F 2)
- P8: held (A 552, B 40, F 14); in F another user got 42710, as transactions.md now says
- P9: held (F 3)
- P10: held (A 2,467, B 231); but see the 40P01 of a lone `INSERT` in E
- P11: held (A 5,996, B 940, C, E)
- P12: held (A 5,855, B 123, E, F 5)
- P13: held (A 142, B 819); B's 40P01s were true deadlocks
- P14: held (F 2, G)
- P15: held (F 6, G)
- P16: held (F 6)
- P17: held (A 11, B 143, F 30)
- P18: held (A 13,695, B 940, C, E)
- P19: held (A 3,264, B 1,847, C, E)
- P20: held (A 1, B 427)
- P21: held (B 28)
- P22: held (B 62, F 9)
- P23: held (A 6,380, B 130)
- P24: held (A 762, B 180)
- P25: held (A 729, B 16)
- P26: held (B 33, F 7)
- P27: held (B 590)
- P28: held (A 6,048, B 545)
- P29: held in part (A 1,749, `try-benchmarks`); points in squares, and Atlas's ten answers against PostGIS's
- P30: held (B 54)
- P31: held (B 45)
- P32: held (`direct-trials`)
- P33: held (A 2,890, B 3,617, I); B's 40P01s were true deadlocks
- P34: held (B 1,108)
- P35: held in part (`try-benchmarks`); a giant of 300,000 vertices and 10 million pairs met their limits. The balance is undecided: 1.05 to 1.8 for joins of 5 to 12 ms on crowded cores, and `work-is-not-equal` is open
- P36: held (B 78, `direct-trials`)
- P37: held (F 4, I)
- P38: held (F 6, I)
- P39: held (F 9)
- P40: held (F 3)
- P41: held in part (`try-sharing-and-limits`); beside 70 long queries that filled no heap
- P42: held (F 8)
- P43: held (A 6,048, B 13)
- P44: held (A 19, B 21, C, F 1)
- P45: held (A 1, B 2, C)
- P46: held (B 144); B's 40P01 was a true deadlock
- P47: held (F 4)
- P48: held in part (A 2, C); old disks and a torn log
- P49: held (`try-coordinators-and-copies`)
- P50: held in part (I); only `running-nodes-miss-a-catalog-that-went-back`
- P51: held (B 408, I); B's 40P01 was a true deadlock
- P52: held (`try-scarce-and-damaged`)
- P53: held (A 2,066, B 179)
- P54: held (`try-workers-and-zones`)
- P55: held (B 1)
- P56: held (A 1, B 20)
- P57: held (A 1, `try-coordinators-and-copies`)
- P58: held (B 25)
- P59: held (B 16, F 8)
- P60: held (F 7)
- P61: held (F 6, `try-deployment`)
- P62: held (F 2)
- P63: held (F 5)
- P64: held (A 752, F 5)
- P65: held (A 752, F 5)
- P66: held (F 2)
- P67: held (F 5)
- P68: held (F 3)
- P69: held (F 6)
- P70: held (F 2)
- P71: held in part (`direct-trials`); the demo and the tutorial; not `test`
- P72: held (F 5)
- P73: held (F 3)
- P74: held (A 167, F 7)
- P75: held (F 9)
- P76: held (F 10, I)
- P77: held (A 13,695, C, E)
- P78: held (A 2, C)
- P79: held (A 4,522)
- P80: held in part (A 1,749, `try-scarce-and-damaged`); three replicas, a disjoint tiling, and each pair once; not what is sent
- P81: undecided: six cores cannot hold 400 workers. 18 small ones answered rightly, also with one killed (`try-scarce-and-damaged`)
- P82: held (A 953, C)
- P83: held (A 274, `try-sharing-and-limits`)
- P84: held in part (A 4,522, `try-sharing-and-limits`); the last 20,000 and a labelled one; not the 400,000
- P85: held (A 2,798, `try-clients-and-console`)
- P86: held (A 3,535, C)
- P87: held in part (`try-sharing-and-limits`); the 4,096 rows and a read after a write; not the other limits or the 55 ms
- P88: held (A 3,535, C)
- P89: held (A 108, C, E)
- P90: broken: the open `nested-exists-differs-after-a-wait`, not run; otherwise held (A 4,735, E)
- P91: held (A 1,681, C, E)
- P92: held (A 510); in the stronger form of transactions.md
- P93: held (A 749)
- P94: broken: as listed, and withdrawn by transactions.md, whose form held (`try-statements`)
- P95: held (A 1,479, E)
- P96: held (`try-statements`)
- P97: held (`try-statements`); with the limits that transactions.md now gives
- P98: held (`try-statements`)
- P99: held (A 1,966, C, E)
- P100: held (A 294, E)
- P101: held (A 3,622, E)
- P102: held (A 4,865, E)
- P103: held (`try-statements`)
- P104: held (`try-statements`)
- P105: held (`try-statements`)
- P106: held (`try-statements`)
- P107: held (A 3,244)
- P108: held (`try-statements`)
- P109: held (A 1,054, E)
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
- P120: broken: `quote-all-identifiers-is-ignored` (new); otherwise held (`try-values-and-functions`)
- P121: held in part (`try-values-and-functions`); every listed `ST_` name exists; about 100 of them and 70 of PostgreSQL's were compared, on few values. `format('%5s')` and `to_date` with `YY` are refused with 0A000, which no page says
- P122: held (`try-values-and-functions`)
- P123: held (`try-values-and-functions`)
- P124: held in part (`try-values-and-functions`); 11 checks; the `h3` extension was not there to compare with. A disk of 101 gives 22023
- P125: held (`try-statements`)
- P126: held (`try-statements`)
- P127: held (A 1,707)
- P128: held (A 2,178, E)
- P129: held (`try-rights-and-history`); a loader also cannot truncate or drop it
- P130: held in part (`try-rights-and-history`); 6,000 grants on columns of one table were accepted, so the limit was not met; not the 10,000 members
- P131: held (A 1,426)
- P132: held in part (`try-rights-and-history`); not the console
- P133: broken: the open `copied-out-rows-follow-hidden-places`, not run; otherwise held (`try-rights-and-history`)
- P134: held (A 1,211)
- P135: held (A 1,211)
- P136: held (A 4,069, C)
- P137: held (`try-rights-and-history`)
- P138: broken: the open `temporary-table-ends-all-history`, not run; otherwise held (A 1,440, I)
- P139: held (`try-rights-and-history`)
- P140: held (`try-rights-and-history`); in the stronger form of history.md
- P141: held (A 2,204)
- P142: held (A 1,054)
- P143: held (A 1,499, C)
- P144: held in part (`try-rights-and-history`); not the space
- P145: held in part (`try-workers-and-zones`); a zone's loss, and what `status` names before and after
- P146: held (`try-workers-and-zones`)
- P147: held in part (`try-workers-and-zones`); only the answers during starts, moves and warm-ups
- P148: held (A 4,301)
- P149: held in part (`try-workers-and-zones`); only the deletion
- P150: held (A 2,939)
- P151: held in part (`try-workers-and-zones`); not the rate of a repair
- P152: held (`try-workers-and-zones`)
- P153: held in part (`try-coordinators-and-copies`); only another cluster's copy
- P154: held in part (`try-coordinators-and-copies`); an empty replacement and a forced recovery; not `abandoned/`
- P155: held (`try-coordinators-and-copies`)
- P156: held (`try-coordinators-and-copies`)
- P157: held (`try-coordinators-and-copies`)
- P158: held in part (`try-scarce-and-damaged`); not the counters
- P159: held (`try-deployment`)
- P160: held (`try-files`)
- P161: held (`try-files`); a Darwin Core table without a header is refused, with advice
- P162: held in part (`try-files`); a local mock, which does not verify signatures
- P163: held (`try-files`, I)
- P164: held (`try-files`)
- P165: held (`try-files`)
- P166: held (`try-files`, I)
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
- P177: held in part (`try-clients-and-console`); over HTTP; not the drawing or `--console-port`
- P178: held in part (`try-clients-and-console`); over HTTP; not the drawn pages
- P179: held in part (`try-clients-and-console`); not the 12 hours or the 200 in all
- P180: held in part (`try-sharing-and-limits`); a user with no query did not wait; not the quarter
- P181: held (`try-sharing-and-limits`, `try-scarce-and-damaged`)
- P182: held (`try-sharing-and-limits`)
- P183: held (`try-sharing-and-limits`)
- P184: held in part (`try-sharing-and-limits`); the console counts a connection only from its first byte: of 520 silent ones none was dropped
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
