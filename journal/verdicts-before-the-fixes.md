# Verdicts at 7e613a31, before its fixes

Of P1 to P193, 115 held, some only in part, 18 were broken, 1 stayed undecided, and 59 were not tried.
"Held" covers only what the runs asked, and one observation can count for several promises. The open cases were not run again, so "held" does not refute them.
They name 53 of the promises that held here, and each such line says so.

## Runs

All ran on four cores, often two at once, with `-XX:TieredStopAtLevel=1`. So they say nothing about speed.

- A: feed-check, seed 510901, 450 s, 13 faults, `GEOQUILT_HISTORY=0`. **Failed:** 3 reads with stale memberships, the known `revoked-group-lingers-at-other-gateways`. It names only past versions, so it made no named snapshot.
- B: promise-check, seed 510902, 713 s, 24 faults, `GEOQUILT_HISTORY=20s`. Passed.
- C: reload-check, seed 510903, 360 s, `20s`; 5 drains, a new worker, a kill and 2 wiped disks. Passed, with 1,066 acknowledged loads, 46 calls of `system.append` and 4,462 reads.
  A first start with this seed failed on two mistakes of the check: it called `pg_sleep`, and appended to a table with a default. It was stopped and mended.
- D: reload-check, seed 510904, 420 s, no history; kills, pauses, wipes, drains, growth to six workers and two crashes of all. Passed, with 994 loads, 43 calls of `system.append` and 4,088 reads.
- E: feed-check, seed 510905, 420 s, 21 faults, `20s`, five coordinators. **Failed:** 7 reads with stale memberships, as in A.
- F: `try-directly`, all trials. **Failed:** P32, P36 and P71, the known `saved-trials-fail`.
- G: reload-check, seed 510906, 300 s, `20s`, three coordinators; 5 kills of coordinators, one of a worker, 3 drains, growth and a crash of all. Passed, with 826 loads, 32 calls of `system.append` and 3,203 reads.
- H: one trial each of zones, moves, clones, foreign and old disks and lost tiles. **Failed:** P50, now `running-nodes-miss-a-catalog-that-went-back`.
- I: scripted interleavings of up to four connections, without faults. **Failed** in the eight ways that the other new cases show. Two smaller differences stay leads, and three expectations were wrong.

reload-check is new. Each client owns a table, and compares every answer with a model. Its labelled transactions have up to five changes and savepoints: truncations and reloads, also beside a feed,
added and dropped columns, upserts, `MERGE`, writes by the workers, `system.append` and `restore_table`. It reads the present, its own changes, earlier versions, named snapshots and old transactions across moves.
It did not hit the known races of storage, and it was not tested on a spoiled record.

## Promises that the list lacks

- **P194** `system.restore_table` is an ordinary load, so it works after other statements of its transaction. (history) Broken: `past-follows-own-changes`.
- **P195** `system.restore_table` keeps the loads that commit during the call, also when it brings a dropped table back. (history; guarantees) Broken: `second-undrop-replaces-the-first`.

## Promises

- P1: broken: `second-undrop-replaces-the-first`, `restore-table-takes-an-uncopied-load` (case); otherwise held (A 4,066, B 733, C, D, E 4,843, G). Open cases that name it: `truncate-and-reload-loses-a-table` and 8 more
- P2: held (F 7). Open cases that name it: `parts-have-different-quorums`
- P3: held (A 3,577, B 880, C, D, E 5,664, G)
- P4: held (A 4,304, B 289, C, D, E 1,037, G)
- P5: broken: `key-on-an-added-column-is-not-checked`, `insert-fails-after-a-swap-of-names` (case); otherwise held (A 5,485, B 92, C, D, E 7,257, F 2, G). Open cases that name it: `later-insert-reads-an-old-snapshot` and 1 more
- P6: held (A 6,132, B 479, E 5,559, F 8). Open cases that name it: `empty-definition-takes-the-label` and 2 more
- P7: held (A 9,647, B 324, E 9,727, F 2)
- P8: held (A 499, B 27, E 567, F 14)
- P9: held (F 3). Open cases that name it: `empty-definition-takes-the-label`
- P10: held (A 3,073, B 196, E 2,214). Open cases that name it: `first-reference-systems-conflict`
- P11: held (A 4,448, B 880, E 6,184). Open cases that name it: `open-insert-takes-anothers-row` and 4 more
- P12: broken: `key-on-an-added-column-is-not-checked`, `insert-fails-after-a-swap-of-names` (case); otherwise held (A 4,800, B 99, E 5,913, F 5). Open cases that name it: `open-insert-takes-anothers-row` and 5 more
- P13: held (A 103, B 498, C, D, E 172, G). Open cases that name it: `transaction-gives-up-restarted-workers`
- P14: held (F 2). Open cases that name it: `many-writers-show-hidden-rows` and 1 more
- P15: held (F 6). Open cases that name it: `writers-behind-a-pooler-lose-a-share` and 1 more
- P16: held (F 6). Open cases that name it: `unmapped-byte-breaks-rejects` and 1 more
- P17: held (A 12, B 130, F 30)
- P18: held (A 7,708, B 880, C, D, E 14,594, G). Open cases that name it: `append-loses-an-added-column` and 1 more
- P19: held (A 2,656, B 1,611, C, D, E 3,391, G). Open cases that name it: `later-insert-reads-an-old-snapshot`
- P20: held (A 1, B 681, C, D, G). Open cases that name it: `move-loses-a-snapshot-of-a-truncated-table`
- P21: held (B 35)
- P22: held (B 50, F 9)
- P23: held (A 5,973, B 121, C, D, E 7,366, G). Open cases that name it: `later-insert-reads-an-old-snapshot` and 1 more
- P24: held (A 603, B 194, E 867). Open cases that name it: `timeout-ends-an-older-cursor`
- P25: held (A 555, B 17, E 864)
- P26: held (B 36, F 7)
- P27: held (B 569)
- P28: held (A 4,848, B 340, C, D, E 4,981, G)
- P29: held (A 1,106, E 1,834); only points in squares. Open cases that name it: `functions-and-views.sql`
- P30: held (B 43)
- P31: held (B 27)
- P32: broken: `restore-table-empties-a-temporary-table` (case)
- P33: broken: `own-reference-system-fails-in-the-past`, `key-on-an-added-column-is-not-checked` (case); otherwise held (A 9,548, B 3,162, E 1,682). Open cases that name it: `gateway-without-descriptors-gives-other-errors`
- P34: held (B 1,077). Open cases that name it: `exists-waits-for-a-left-join`
- P35: not tried
- P36: broken: `restore-table-empties-a-temporary-table` (case); otherwise held (B 78). Open cases that name it: `imported-snapshot-unhides-a-table`
- P37: held (F 4)
- P38: held (F 6)
- P39: held (F 9)
- P40: held (F 3)
- P41: not tried. Open cases that name it: `temporary-views-stop-all-definitions`
- P42: held (F 8)
- P43: held (A 4,848, B 11, E 4,981). Open cases that name it: `transaction-gives-up-restarted-workers`
- P44: held (A 12, B 18, C, D, E 16, F 1, G). Open cases that name it: `truncate-and-reload-loses-a-table` and 4 more
- P45: held (A 1, B 2). Open cases that name it: `read-errors-at-a-start-delete-segments` and 6 more
- P46: held (B 241)
- P47: held (F 4)
- P48: held (A 2); empty and old disks, no damage. Open cases that name it: `read-errors-at-a-start-delete-segments` and 5 more
- P49: held (H); only a worker's directory
- P50: broken: `running-nodes-miss-a-catalog-that-went-back` (case). Open cases that name it: `lost-column-comes-back-in-a-new-one`
- P51: held (B 202). Open cases that name it: `worker-without-room-shows-as-up`
- P52: not tried
- P53: held (A 2,605, B 499). Open cases that name it: `transaction-gives-up-restarted-workers`
- P54: held (H); only TRUNCATE, with replaced workers
- P55: held (B 1). Open cases that name it: `one-snapshot-keeps-every-dropped-table`
- P56: held (A 1, B 15)
- P57: held (A 1)
- P58: held (B 27). Open cases that name it: `policy-outlives-its-table` and 2 more
- P59: held (B 16, F 8). Open cases that name it: `one-policy-spoils-the-whole-backup` and 5 more
- P60: held (F 7)
- P61: held (F 6). Open cases that name it: `upgrade-cannot-unite-replicas` and 2 more
- P62: held (F 2)
- P63: held (F 5). Open cases that name it: `any-user-sets-anothers-password`
- P64: broken: `revoked-group-lingers-at-other-gateways` (A, E). Open cases that name it: `any-user-sets-anothers-password` and 11 more
- P65: broken: `revoked-group-lingers-at-other-gateways` (A, E). Open cases that name it: `revoked-group-lags-at-another-gateway` and 3 more
- P66: held (F 2)
- P67: held (F 5). Open cases that name it: `refresh-stores-an-administrators-sight`
- P68: held (F 3)
- P69: held (F 6)
- P70: held (F 2). Open cases that name it: `role-default-of-0.2-locks-everybody-out`
- P71: undecided: the trial in F is out of date and fails
- P72: broken: `running-nodes-miss-a-catalog-that-went-back` (case); otherwise held (F 5). Open cases that name it: `power-loss-empties-the-authority`
- P73: held (F 3). Open cases that name it: `purge-evicts-a-sound-worker` and 1 more
- P74: held (A 132, E 168, F 7). Open cases that name it: `purge-evicts-a-sound-worker` and 1 more
- P75: held (F 9)
- P76: held (F 10). Open cases that name it: `underscore-file-is-left-out` and 15 more
- P77: held (A 7,708, C, D, E 14,594, G)
- P78: held (A 2)
- P79: held (A 3,879, C, D, E 4,567, G). Open cases that name it: `truncate-and-reload-loses-a-table` and 9 more
- P80: held (A 1,106, E 1,834); only that each pair comes once
- P81: not tried
- P82: held (A 828, E 970). Open cases that name it: `analyst-uses-up-a-feeds-label` and 2 more
- P83: held (A 273, E 313); not the limit or forgetting. Open cases that name it: `restore-revives-a-forgotten-producer` and 2 more
- P84: held (A 3,882, E 4,567); not the limits
- P85: held (A 3,050, C, D, E 2,663, G); no pooler, no ogr2ogr
- P86: held (A 2,673, E 3,619)
- P87: held (H); 200 small loads shared 53 versions; not the limits
- P88: held (A 2,673, E 3,619). Open cases that name it: `damaged-log-is-deleted` and 2 more
- P89: held (A 93, C, D, E 119, G). Open cases that name it: `lost-column-comes-back-in-a-new-one`
- P90: held (A 4,879, E 5,286). Open cases that name it: `upsert-skips-an-outdated-row` and 2 more
- P91: held (A 1,599, E 1,701). Open cases that name it: `update-of-busy-rows-never-ends` and 2 more
- P92: held (A 941, E 381). Open cases that name it: `update-of-busy-rows-never-ends` and 1 more
- P93: held (A 880, E 639). Open cases that name it: `lone-statements-are-not-retried` and 1 more
- P94: held (I)
- P95: broken: `second-undrop-replaces-the-first`, `restore-table-takes-an-uncopied-load` (case); otherwise held (A 743, E 1,625). Open cases that name it: `reload-takes-a-concurrent-load`
- P96: held (I)
- P97: held (H); 5,000 savepoints; not the limits
- P98: held (I)
- P99: held (A 1,829, C, D, E 1,998, G). Open cases that name it: `upsert-skips-an-outdated-row` and 1 more
- P100: held (A 271, C, D, E 292, G); two clauses only
- P101: held (A 3,145, E 3,546)
- P102: held (A 3,812, E 4,731). Open cases that name it: `restarted-sequence-has-two-counters` and 4 more
- P103: held (I). Open cases that name it: `stored-ids-do-not-move-a-restarted-sequence` and 1 more
- P104: held (I)
- P105: held (I); not the commands
- P106: held (I). Open cases that name it: `parallel-pg-restore-loses-keys-and-grants`
- P107: held (A 1,966, E 3,416). Open cases that name it: `functions-and-views.sql`
- P108: held (I)
- P109: broken: `insert-fails-after-a-swap-of-names` (case); otherwise held (A 474, C, D, E 1,198, G); not the refusals
- P110: not tried
- P111: held (I)
- P112: not tried
- P113: not tried
- P114: not tried
- P115: not tried
- P116: held (I)
- P117: not tried
- P118: not tried
- P119: broken: `own-reference-system-fails-in-the-past` (case). Open cases that name it: `first-reference-systems-conflict`
- P120: not tried
- P121: not tried
- P122: not tried
- P123: not tried
- P124: not tried
- P125: not tried. Open cases that name it: `functions-and-views.sql`
- P126: not tried
- P127: held (A 1,377, E 1,784). Open cases that name it: `alter-table-reads-any-table` and 12 more
- P128: broken: `revoked-group-lingers-at-other-gateways` (A, E). Open cases that name it: `revoked-group-lingers-at-other-gateways` and 8 more
- P129: not tried
- P130: not tried. Open cases that name it: `any-user-sets-anothers-password`
- P131: held (A 1,154, E 1,501). Open cases that name it: `alter-table-reads-any-table` and 8 more
- P132: not tried
- P133: not tried. Open cases that name it: `function-in-a-function-is-not-bound` and 2 more
- P134: held (A 924, E 1,204). Open cases that name it: `revoked-administrator-reads-the-audit` and 1 more
- P135: held (A 924, E 1,204). Open cases that name it: `audit-can-be-flushed`
- P136: broken: `past-follows-own-changes`, `own-reference-system-fails-in-the-past` (case); otherwise held (A 22, C, D, E 4,542, G). Open cases that name it: `snapshot-runs-todays-function` and 3 more
- P137: held (I)
- P138: held (E 1,678). Open cases that name it: `restart-forgets-how-long-history-is-kept` and 4 more
- P139: held (I)
- P140: not tried
- P141: broken: `past-follows-own-changes`, `restore-table-empties-a-temporary-table`, `restore-table-computes-stored-values-anew` (case); otherwise held (A 999, C, D, E 2,535, G). Open cases that name it: `history-is-given-up-early` and 2 more
- P142: broken: `second-undrop-replaces-the-first` (case); otherwise held (A 474, E 1,198). Open cases that name it: `undropped-table-loses-its-sequences` and 4 more
- P143: broken: `past-follows-own-changes` (case); otherwise held (C, D, E 1,643, G). Open cases that name it: `move-loses-a-snapshot-of-a-truncated-table` and 1 more
- P144: held (I); not the space
- P145: held (H); the loss of one zone; not what `status` names
- P146: held (H)
- P147: not tried
- P148: held (A 2,383, E 4,545); recurring joins, also on columns that were added and rolled back
- P149: held (H); only the deletion
- P150: held (C, D, E 3,321, G). Open cases that name it: `truncate-and-reload-loses-a-table` and 1 more
- P151: held (H); not the throttle
- P152: held (H); only that the answer beside a paused worker is right and prompt
- P153: held (H); only another cluster's copy
- P154: held (H); only an empty replacement
- P155: held (E); two of five were killed, paused or lost power, four times in all, and loads went on each time
- P156: held (H); a new directory, the same ports
- P157: held (H)
- P158: not tried
- P159: not tried
- P160: not tried. Open cases that name it: `geopackage-journal-is-left-behind` and 2 more
- P161: not tried. Open cases that name it: `underscore-file-is-left-out` and 3 more
- P162: not tried. Open cases that name it: `s3-listing-that-is-cut-short-loads`
- P163: not tried. Open cases that name it: `load-passes-over-files-without-a-word` and 4 more
- P164: not tried. Open cases that name it: `append-fills-a-namesake-column` and 2 more
- P165: not tried
- P166: not tried. Open cases that name it: `load-passes-over-files-without-a-word` and 4 more
- P167: not tried. Open cases that name it: `coordinate-loses-its-thousands`
- P168: not tried. Open cases that name it: `own-csv-loses-empty-texts`
- P169: not tried. Open cases that name it: `impossible-latitude-in-other-degrees` and 1 more
- P170: not tried
- P171: held (C, D, G, I). Open cases that name it: `append-loses-an-added-column`
- P172: not tried
- P173: not tried. Open cases that name it: `lone-statements-are-not-retried` and 1 more
- P174: not tried
- P175: not tried
- P176: not tried. Open cases that name it: `writers-behind-a-pooler-lose-a-share` and 1 more
- P177: not tried
- P178: not tried
- P179: not tried
- P180: not tried
- P181: not tried
- P182: not tried
- P183: not tried
- P184: not tried
- P185: not tried. Open cases that name it: `small-gaps-in-operating`
- P186: not tried. Open cases that name it: `restored-snapshot-gives-numbers-again` and 4 more
- P187: not tried
- P188: not tried
- P189: not tried
- P190: not tried. Open cases that name it: `small-gaps-in-operating`
- P191: not tried
- P192: not tried
- P193: not tried
