# Verdicts at d1e5b2ee

Of P1 to P195, 174 held, some only in part, 11 were broken, 5 stayed undecided, and 5 were not tried.
"Held" covers only what the runs asked, and one observation can count for several promises. The [open bugs](open-bugs.md) were not run again, so "held" does not refute them.

## Runs

All ran on four cores, often three to five at once, with `-XX:TieredStopAtLevel=1`. So they say nothing about speed, and they had few faults for their length.

- A: feed-check, seed 771201, 420 s, `GEOQUILT_HISTORY=20s`, five coordinators. It had 8 faults: kills, a pause, an old disk, a rolling restart, and a power loss in a drain. Passed.
- B: promise-check, seed 771202, 607 s, no history, 16 faults, with a lost tile and two power losses of many nodes. **Failed** in two ways.
  Four labelled swaps of an empty table were not recorded (`resent-rebuild-without-rows-runs-again`). Two writers of different rows deadlocked (`updates-of-different-rows-deadlock`).
- C: reload-check, seed 771203, 330 s, no history, six workers in three zones; two lost zones, two drains, kills, a pause and a crash of all. Passed, with 567 loads and 2,016 reads.
- D: lock-check, seed 771204, 240 s, no history, beside added columns, rewrites, reloads and a killed worker. Its faults of gateways did nothing, by a mistake of the check. **Failed:** one 40P01.
- E: lock-check, seed 771206, 240 s, `20s`. By another mistake its 9 faults hit coordinators and not gateways. **Failed:** one 40P01.
  In D and E a fifth of the blocks let the workers write, which locks the whole table for `UPDATE ... FROM`. That is the likely cause, but the records do not say which blocks did.
- F: `try-directly`, all trials. **Failed:** P8, P32, P36 and P71, whose trials expect the behaviour of earlier releases.
- G: feed-check, seed 771207, 360 s, a day's history, five coordinators; a partition, a power loss of all, and two coordinators killed at once.
  In two new episodes, two workers miss different loads, by cuts or by full disks, and then a third loses its disk. No row was lost.
  **Failed:** 50 requests for the past got 72000 after the disks had filled (`one-full-disk-ends-all-history`).
- H: `faults/feed --editors --block-disks`, seed 771208, `20s`, 12 episodes with 18 faults and 3,755 acknowledged writes. **Failed:** one upsert got no answer for 180 s after the committer was killed.
  Four clusters then shared the cores, and other upserts of its row took 105 to 133 s each. Starvation is likely, but not proved. No answer was wrong.
  To tell, that episode was played once more on quiet cores. It passed, and its slowest upsert took 21 s. The failure stands.
- I: scripted interleavings of up to four connections, without faults. **Failed** with the label of B.
  Sixteen other scripts differed too, mostly because they expect the locks of 0.3 or met each other's leftovers. Not each difference was traced, and none of these scripts counts below.
- J: lock-check, seed 771209, 200 s, `20s`, without writes by the workers; five kills or stops of coordinators. Passed.
- K: reload-check, seed 771211, 330 s, `20s`, three coordinators; two each of drains, wiped disks, new workers and crashes of all, and a killed coordinator. Passed, with 271 loads and 914 reads.
- L: lock-check, seed 771213, 270 s, `20s`, without writes by the workers; four kills, four stops and four pauses of gateways. Passed, with 1,077 transactions that had no error.
  Its only 40001 under `READ COMMITTED` came beside a pause.
- M: one short trial each of promises that had never been tried, beside PostGIS where that can answer. **Failed:** P187 (`rolling-upgrade-fails-large-writes`).
  The trials of P130, P167, P184, P191 and P193 had mistakes at first, and were run again.
- N: 54 random schedules of a holder and a waiter, seed 771205, and 40 chosen ones, beside PostGIS. **Failed:** `waiting-delete-removes-a-row-that-does-not-match`.
  Seven schedules also showed that a waiter's scalar subquery reads the latest snapshot, which [is known](bugs/waiting-change-with-a-subquery-takes-later-rows.md), but is in no manual.
- O: one trial each of zones, moves, clones, foreign and old disks and lost tiles. **Failed:** P50, the known `running-nodes-miss-a-catalog-that-went-back`.

lock-check is new. Seven clients append marks to a few busy rows in one order, by 13 forms of `UPDATE`, upsert and `MERGE`, with savepoints.
Each statement must change exactly its rows, each answer must be a prefix of the last state, and that state must have exactly the stored marks.

## Doctored records

feed-check's judge noticed all 21 ways of spoiling record A. That of `faults/feed` noticed all 13 in the repeated episode of H.
lock-check's noticed all 6 ways in each of its records. reload-check noticed the one answer that was altered in a run with seed 771212.
promise-check's named a promise for all 20 ways, but record B had failed already, so that proves less.

## Promises that the list lacks

P194 and P195 are [those of the last check](verdicts-before-the-fixes.md#promises-that-the-list-lacks). The manuals now also promise these:

- A label or producer belongs to its user, and others get 42710. It held for a label (F).
- Writers wait in turn, and an `UPDATE` or `DELETE` then tests again the rows that it had found. It is broken; see P90.
- Locks outlive the restart of any other gateway. See L.
- A load is acknowledged only when two replicas have all of it. It held (G).
- The past is whole or refused. It held (M).
- The cluster remembers `GEOQUILT_HISTORY`, and no user can use up the labels, history or audit of the others. These were not tried.

## Promises

- P1: held (A 2,881, C, G 500, H, K); B's four alarms are the unrecorded labels of P7, on tables without rows
- P2: held (F 7)
- P3: held (A 3,058, B 294, C, G 643, H, K)
- P4: held (A 1,218, B 511, C, G 1,580, H, K)
- P5: held (A 3,732, B 63, C, F 2, G 847, K)
- P6: broken: `resent-rebuild-without-rows-runs-again`; otherwise held (A 3,485, B 211, F 8, G 1,152, H)
- P7: broken: `resent-rebuild-without-rows-runs-again`; otherwise held (A 5,979, F 2, G 1,611)
- P8: held (A 334, B 13, G 51); in F another user got 42710, as transactions.md now says, and the other 13 checks held
- P9: broken: `resent-rebuild-without-rows-runs-again`; otherwise held (F 3)
- P10: held (A 1,545, B 175, G 683)
- P11: broken: `waiting-delete-removes-a-row-that-does-not-match` and `updates-of-different-rows-deadlock`; otherwise held (A 3,381, B 294, G 744, H, L)
- P12: held (A 3,443, B 34, F 5, G 644, I)
- P13: held (A 89, B 130, C, G 21, K)
- P14: held (F 2)
- P15: held (F 6)
- P16: held (F 6)
- P17: held (A 2, B 57, F 30, G 4)
- P18: held (A 7,362, B 294, C, G 1,887, H, K)
- P19: held (A 1,813, B 461, C, G 422, H, K)
- P20: held (A 1, B 247, C, K)
- P21: held (B 25)
- P22: held (B 31, F 9)
- P23: held (A 3,579, B 36, C, G 864, H, K)
- P24: held (A 396, B 78, G 114)
- P25: held (A 363, B 6, G 99)
- P26: held (B 15, F 7)
- P27: held (B 200)
- P28: held (A 3,649, B 95, C, G 100, K)
- P29: held (A 934, G 224); only points in squares
- P30: held (B 13)
- P31: held (B 16)
- P32: undecided: F's trial wants two refusals of what now works; its other 9 checks held
- P33: undecided: H had one silence on starved cores. B's 40P01 and G's 72000s count against P11 and P138. All other errors in the records were allowed
- P34: held (B 837)
- P35: held (M); only the giant; the run of `blow-up` was stopped for lack of memory, and `skew` was not run
- P36: held (B 32); F's trial wants a refusal of what now works
- P37: held (F 4)
- P38: held (F 6)
- P39: held (F 9)
- P40: held (F 3)
- P41: held (M); 0.2 s at most beside 30 long queries; none filled a heap
- P42: held (F 8)
- P43: undecided: H had one silence on starved cores; it held in A, B and G
- P44: held (A 6, B 12, C, F 1, G 7, H, K)
- P45: held (B 3, C, G 1, K)
- P46: held (B 89)
- P47: held (F 4)
- P48: held (A 1, H, K); empty and old disks, no damage
- P49: held (O); only a worker's directory
- P50: broken: `running-nodes-miss-a-catalog-that-went-back` (O), which is known
- P51: broken: `one-full-disk-ends-all-history`; otherwise held (B 27)
- P52: not tried
- P53: held (A 2,330); for mixed releases see P187
- P54: held (O); only `TRUNCATE`
- P55: held (B 1)
- P56: held (A 1, B 4)
- P57: held (A 1)
- P58: held (B 12)
- P59: held (B 8, F 8)
- P60: held (F 7)
- P61: held (F 6)
- P62: held (F 2)
- P63: held (F 5)
- P64: held (A 467, F 5, G 137)
- P65: held (A 467, F 5, G 137)
- P66: held (F 2)
- P67: held (F 5)
- P68: held (F 3)
- P69: held (F 6)
- P70: held (F 2)
- P71: undecided: F's trial expects an earlier tutorial
- P72: held (F 5)
- P73: held (F 3)
- P74: held (A 124, F 7, G 61)
- P75: held (F 9)
- P76: held (F 10)
- P77: held (A 7,362, C, G 1,887, H, K)
- P78: held (A 1, K)
- P79: broken: `waiting-delete-removes-a-row-that-does-not-match` and `resent-rebuild-without-rows-runs-again`; otherwise held (A 2,703, C, G 449, K)
- P80: held (A 934, G 224); only that each pair comes once
- P81: not tried
- P82: held (A 559, G 83)
- P83: held (A 151, G 38); not the limit
- P84: held (A 2,704, G 449); not the limits
- P85: held (A 1,716, C, G 558, K); no pooler
- P86: held (A 2,008, G 355, H)
- P87: held (O); not the limits
- P88: held (A 2,008, G 355, H)
- P89: held (A 95, C, G 54, H, I, K)
- P90: broken: `waiting-delete-removes-a-row-that-does-not-match`; otherwise held (A 2,871, G 553, L)
- P91: held (A 1,031, G 183, H, L)
- P92: held (A 318, G 301, L); in the stronger form of transactions.md
- P93: held (A 436, G 206)
- P94: undecided: it is withdrawn, since an `INSERT` now waits for an open writer of its key, as transactions.md says (I)
- P95: held (A 823, G 209, I)
- P96: held (I)
- P97: held (O); 5,000 savepoints; not the limits
- P98: held (I)
- P99: held (A 1,161, C, G 190, H, K, L)
- P100: held (A 195, C, G 42, K, L)
- P101: held (A 2,112, G 311, L)
- P102: held (A 2,929, G 714)
- P103: held (I)
- P104: held (I)
- P105: held (I)
- P106: held (I)
- P107: held (A 1,731, G 422)
- P108: held (I)
- P109: held (A 577, C, G 158, K); the lead about `ADD` with `DROP DEFAULT` still shows
- P110: held (M)
- P111: held (I)
- P112: held (M)
- P113: held (M)
- P114: held (M)
- P115: held (M)
- P116: held (I)
- P117: held (M)
- P118: held (M); but a Z or M of NaN gives 0A000 on purpose, not one of the listed codes
- P119: held (I); only added systems
- P120: held (M)
- P121: held (M); about 65 functions, on few values
- P122: held (M)
- P123: held (M)
- P124: held (M); six values
- P125: held (M)
- P126: held (M)
- P127: held (A 1,069, G 330)
- P128: held (A 1,354, G 423)
- P129: held (M)
- P130: held (M); not the limits
- P131: held (A 887, G 286)
- P132: held (M)
- P133: broken: the open `order-of-a-view-reveals-places` and `load-order-reveals-hidden-places`, which were not run; otherwise held (M)
- P134: held (A 917, G 462)
- P135: held (A 917, G 462)
- P136: held (A 2,311, C, G 617, H, I, K)
- P137: held (I)
- P138: broken: `one-full-disk-ends-all-history`; otherwise held (A 694, G 308)
- P139: held (I)
- P140: held (M); in the stronger form of history.md
- P141: held (A 1,212, C, G 337, K)
- P142: held (A 577, G 158)
- P143: held (A 945, C, G 146, H, K)
- P144: held (I); not the space
- P145: held (C, O); two losses of a zone; not what `status` names
- P146: held (O)
- P147: held (M); only the answers after a restart
- P148: held (A 2,275, G 575, I)
- P149: held (O); only the deletion
- P150: held (A 1,639, C, G 454, K)
- P151: held (M, O); four waiting updates outlived a drain; not the throttle
- P152: held (O); only that the answer was right and prompt
- P153: held (O); only another cluster's copy
- P154: held (O); only an empty replacement
- P155: held (G); two of five were killed once
- P156: held (O); a new directory, the same ports
- P157: held (O)
- P158: not tried
- P159: held (M); one server, with one crash
- P160: held (M)
- P161: held (M); no Darwin Core archive
- P162: held (M); a local mock, with keys and a listing of two pages
- P163: held (M)
- P164: held (M)
- P165: held (M)
- P166: held (M)
- P167: held (M); times without a zone made a `timestamp`, and beside zoned ones a `text`
- P168: held (M)
- P169: held (M)
- P170: held (M); no machine died
- P171: held (C, I, K)
- P172: held (M)
- P173: held (M)
- P174: held (M)
- P175: held (M)
- P176: held (M); only asyncpg and comments
- P177: held (M); over HTTP, without a browser
- P178: held (M); only the downloads
- P179: held (M); only `once` and the size
- P180: held (M); only that short queries go first
- P181: held (M); only the order of the ceilings
- P182: not tried
- P183: held (M); not the quarter of the heap
- P184: held (M); only the connections
- P185: held (M); not expiry or `front.pem`
- P186: held (M)
- P187: broken: `rolling-upgrade-fails-large-writes`
- P188: held (M); only `up` from the unpacked archive
- P189: held (M); small clusters, with `--memory`
- P190: held (M); only that the alarms' metrics exist, and that logs name labels
- P191: held (M); only `generate`
- P192: not tried
- P193: held (M); only the digests across a worker's crash
- P194: held (I)
- P195: held (I)
