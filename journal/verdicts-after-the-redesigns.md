# Verdicts at 1f1b17e1

Of P1 to P195, 95 held, 18 held in part, 10 were broken, 1 stayed undecided, and 71 were not tried in this check.
"Held" covers only what the runs asked, and one observation can count for several promises. The [open bugs](open-bugs.md) were not run again, so "held" does not refute them.
No record showed lost data or a wrong answer. A name marked "case" was found by other tests of the same day, and was not repeated here.
Fixes after 1f1b17e1 are not covered. For what was not tried, see [the last check](verdicts-after-the-first-fixes.md).

## Runs

All ran on four cores, two to five at once, with `-XX:TieredStopAtLevel=1` in all but J. So they say little about speed, and they had few faults for their length.

- A: `GEOQUILT_HISTORY=20s feed-check/check run DIR --seed 990101 --seconds 330`. It had 11 faults: cuts, a full disk, a rolling restart and power losses, one of all nodes. Passed.
- B: `GEOQUILT_HISTORY=0 promise-check/check run DIR --seed 990102 --seconds 330`. It had 22 faults, with a lost tile, hung disks, and kills during a start. Passed, with 387 loads and 657 answers.
- C: `faults/feed run DIR --seed 990103 --editors --workers 5`, with a day's history and the `--episodes` `committer_is_killed sender_is_paused two_workers_fail disk_is_old committer_is_cut_off log_is_torn leader_is_killed worker_is_drained all_die committer_is_paused`.
  Passed, with 15 faults and 9,777 acknowledged writes. Its slowest write took 127 s, and its slowest upsert 160 s. Up to four clusters shared the cores.
- D: `GEOQUILT_HISTORY=0 mark-check run FILE 990104 200`, with 1,267 acknowledged transactions. **Failed** by a mistake of the check: it called `pg_sleep`, and got 42883. Nothing else was wrong.
  By another mistake its faults of gateways did nothing, so it had only 3 faults. It counts for no promise below.
- E: `GEOQUILT_HISTORY=20s mark-check run FILE 990105 300`; 10 kills and pauses of gateways and coordinators. Passed, with 922 acknowledged transactions. The client that tests revokes died of a mistake of the check.
- F: `promise-check/try-directly`. **Failed:** P8, P32 and P36, whose trials expect the behaviour of earlier releases. That of P71 was left out for the same reason.
  A time limit cut it off in the trial of P60, so that and the later ones ran on a second cluster.
- G: `mark-check run FILE 990106 150`, with a day's history; 5 pauses and stops of coordinators, gateways and a worker. Passed, with 269 acknowledged transactions and 42 revokes.
- H: one direct trial each of what the last check left untried or undecided, and of a few more. Three earlier tries of P158 did not fill the catalog, by mistakes of the trial.
- I: the eight cases that the last check named as breaking a promise, once each. All now hold:
  `resent-rebuild-without-rows-runs-again`, `updates-of-different-rows-deadlock`, `waiting-delete-removes-a-row-that-does-not-match`, `one-full-disk-ends-all-history`,
  `running-nodes-miss-a-catalog-that-went-back`, `rolling-upgrade-fails-large-writes`, `order-of-a-view-reveals-places` and `load-order-reveals-hidden-places`.
  So do `past-follows-own-changes`, `second-undrop-replaces-the-first` and `restore-table-takes-an-uncopied-load`.
- J: `bench/one-worker start check warm mix`, seed 1, on an AMD EPYC. Its answers were right. Beside other runs it gave 127 queries a second.
  It was run again as those ended, and then gave 472 and 529.

mark-check is new. Six clients append marks to eight busy rows by eight forms of `UPDATE`, upsert and `MERGE`, and insert rows with serial numbers, with savepoints and resent labels.
Others add, drop and retype columns, swap tables, copy and truncate a table under its feed, add constraints that a feed breaks, and grant and revoke.
Each read must show whole transactions and all acknowledged ones, each answer must be a prefix of the last state, and no failed transaction may show. It excuses every 40001 and 40P01.
No 40P01 came. Under `READ COMMITTED`, E had seven 40001s: six for a lone, labelled `INSERT` beside a change of its table's definition, and one at a paused gateway.

## Doctored records

promise-check's judge noticed all 20 ways of spoiling record B, which had passed.
feed-check's noticed 20 of 21 in A, and **missed** "a refresh is stale". That moves a refresh's snapshot 50 versions ahead, which in this record left every expected state the same. Moved 50 back, it gave 13 violations.
That of `faults/feed` noticed all 13 ways in C, and mark-check's all 10 in G.

## Promises

- P1: held (A 1,245, B 389, C, E, G)
- P2: held (F 7)
- P3: held (A 1,590, B 514, C, E, G)
- P4: held (A 731, B 207, C, E, G)
- P5: held (A 1,927, B 58, E, F 2, G)
- P6: held (A 1,596, B 276, C, E, F 8, G, I)
- P7: held (A 2,691, B 169, E, F 2, G, I)
- P8: held (A 149, B 13); in F another user got 42710, as transactions.md now says, and the other 13 checks held
- P9: held (F 3, I)
- P10: held (A 661, B 108)
- P11: held (A 1,750, B 514, C, E, G, I)
- P12: held (A 1,535, B 45, E, F 5, G)
- P13: held (A 52, B 297)
- P14: held (F 2)
- P15: held (F 6)
- P16: held (F 6)
- P17: held (A 11, B 73, F 30)
- P18: held (A 4,489, B 514, C, E, G)
- P19: held (A 1,075, B 901, C, E, G)
- P20: held (B 359)
- P21: held (B 27)
- P22: held (B 30, F 9)
- P23: held (A 1,954, B 73)
- P24: held (A 267, B 112)
- P25: held (A 246, B 14)
- P26: held (B 29, F 7)
- P27: held (B 314)
- P28: held (A 2,558, B 228)
- P29: held in part (A 595, J); points in squares, and Atlas's ten answers against PostGIS's
- P30: held (B 29)
- P31: held (B 29)
- P32: held (H); F's nine other checks, and H: the two statements whose refusal F wants now work rightly
- P33: broken: `gateway-disk-hangs` (case); otherwise held (A 1,577, B 1,830)
- P34: held (B 660)
- P35: not tried in this check
- P36: held (B 42, H); H shows the hiding, which F's trial wants refused
- P37: broken: `gateway-disk-hangs` (case); otherwise held (F 4)
- P38: broken: `gateway-disk-hangs` (case); otherwise held (F 6)
- P39: held (F 9)
- P40: held (F 3)
- P41: not tried in this check
- P42: held (F 8)
- P43: held in part (A 2,558, B 9); every request was answered, but on starved cores an upsert of C took 160 s
- P44: held (A 9, B 16, C, F 1)
- P45: held (A 1, B 2, C)
- P46: held (B 397)
- P47: held (F 4)
- P48: held in part (C); an old disk and a torn log
- P49: not tried in this check
- P50: held in part (I); only `running-nodes-miss-a-catalog-that-went-back`
- P51: broken: `disks-full-in-turn-end-all-history` (case); otherwise held (B 85, I)
- P52: held (H); H: 8 of 8 answers were right beside 9 flipped bits in a worker's spills; at the gateway 4 of 4 loads got XX001 and stored nothing
- P53: held (A 1,170, B 331)
- P54: not tried in this check
- P55: held (B 1)
- P56: held (B 11)
- P57: not tried in this check
- P58: held (B 13)
- P59: held (B 8, F 8)
- P60: held (F 7)
- P61: held (F 6)
- P62: held (F 2)
- P63: held (F 5)
- P64: held (A 299, F 5)
- P65: held (A 299, F 5)
- P66: held (F 2)
- P67: held (F 5)
- P68: held (F 3)
- P69: held (F 6)
- P70: held (F 2)
- P71: held in part (H); the tutorial's loads and queries; not `demo` or `test`
- P72: held (F 5)
- P73: held (F 3)
- P74: held (A 97, F 7)
- P75: held (F 9)
- P76: broken: `console-csv-is-shifted-twice`, `own-projected-csv-is-refused` and `recursive-query-with-a-box-is-not-exported` (cases); otherwise held (F 10)
- P77: held (A 4,489, C, E, G)
- P78: held (C)
- P79: held (A 1,147, I)
- P80: held in part (A 595); only that each pair comes once
- P81: undecided: four cores and 12 GiB cannot hold 400 or 1,000 workers. In H, 24 small ones answered a join rightly, also with one killed
- P82: held (A 226, C)
- P83: held in part (A 97); not the limit
- P84: held in part (A 1,147); not the limits
- P85: held in part (A 818); no pooler
- P86: held (A 950, C)
- P87: not tried in this check
- P88: held (A 950, C)
- P89: held (A 76, C, E, G)
- P90: broken: the open `waiter-accepts-a-new-partner`, which was not run; `waiting-delete-removes-a-row-that-does-not-match` now holds; otherwise held (A 1,175, E, G)
- P91: held (A 390, C, E, G)
- P92: held (A 164); in the stronger form of transactions.md
- P93: held (A 220)
- P94: broken: as listed, and withdrawn by transactions.md. In H an `INSERT` waited for an open writer of its key, and `DO NOTHING` for an open update of its row. Other inserts did not wait
- P95: held (A 473, E, G)
- P96: held (H)
- P97: not tried in this check
- P98: not tried in this check
- P99: held (A 474, C, E, G)
- P100: held (A 67, E, G)
- P101: held (A 832, E, G)
- P102: held (A 1,608, E, G)
- P103: held (H)
- P104: held in part (H); only the 40001
- P105: held in part (H); the path, `public` and the database's name
- P106: held (H)
- P107: held (A 1,063)
- P108: not tried in this check
- P109: held (A 344, E, G)
- P110: not tried in this check
- P111: held in part (H); six of the gaps
- P112: not tried in this check
- P113: not tried in this check
- P114: not tried in this check
- P115: not tried in this check
- P116: not tried in this check
- P117: not tried in this check
- P118: not tried in this check
- P119: not tried in this check
- P120: not tried in this check
- P121: not tried in this check
- P122: not tried in this check
- P123: not tried in this check
- P124: not tried in this check
- P125: not tried in this check
- P126: not tried in this check
- P127: held (A 655)
- P128: held (A 855, G)
- P129: not tried in this check
- P130: not tried in this check
- P131: held (A 556)
- P132: not tried in this check
- P133: held in part (I); only the two cases that broke it; `groups-can-follow-hidden-places` is open and was not run
- P134: held (A 686)
- P135: held (A 686)
- P136: held (A 1,254, C)
- P137: held in part (H); the four errors
- P138: broken: `disks-full-in-turn-end-all-history` and `spilling-query-ends-all-history` (cases); otherwise held (A 379, I)
- P139: not tried in this check
- P140: not tried in this check
- P141: held (A 725)
- P142: held (A 344)
- P143: held (A 499, C)
- P144: held in part (H); not the space
- P145: not tried in this check
- P146: not tried in this check
- P147: not tried in this check
- P148: held (A 1,423)
- P149: not tried in this check
- P150: held (A 878)
- P151: not tried in this check
- P152: not tried in this check
- P153: not tried in this check
- P154: not tried in this check
- P155: not tried in this check
- P156: not tried in this check
- P157: not tried in this check
- P158: held in part (H); a definition and an insert got 53400, reads went on, and commits resumed once snapshots were released; not the counters
- P159: not tried in this check
- P160: not tried in this check
- P161: not tried in this check
- P162: not tried in this check
- P163: broken: `resumed-load-keeps-the-types-of-a-bad-file` (case)
- P164: not tried in this check
- P165: not tried in this check
- P166: broken: `unknown-code-beside-degrees-is-ignored` (case)
- P167: not tried in this check
- P168: not tried in this check
- P169: not tried in this check
- P170: not tried in this check
- P171: not tried in this check
- P172: not tried in this check
- P173: not tried in this check
- P174: not tried in this check
- P175: not tried in this check
- P176: not tried in this check
- P177: not tried in this check
- P178: not tried in this check
- P179: not tried in this check
- P180: not tried in this check
- P181: not tried in this check
- P182: held (H); after two deaths a child process gave the right answer; with that killed too, the query got 53000 and the worker lived. A small user got 41 of 41 answers while a large one got 53200 five times
- P183: not tried in this check
- P184: not tried in this check
- P185: not tried in this check
- P186: not tried in this check
- P187: held in part (I); only `rolling-upgrade-fails-large-writes`
- P188: not tried in this check
- P189: not tried in this check
- P190: not tried in this check
- P191: not tried in this check
- P192: held in part (J); 472 and 529 queries a second. The busiest day was not run, and benchmarks.md says that its targets are missed
- P193: not tried in this check
- P194: held (I)
- P195: held (I)
