# An attack on replays, kept algebra, rollups and policies

Someone who had written none of these features read their code, and tried them on 4 workers and 3 gateways, beside PostGIS. No node failed meanwhile.

## What was found

All three faults were in `TransactionReplay`, and each committed a wrong row without an error. They have one cause: equal results do not prove that a replay did the same thing.

| a block runs | another client then | the commit | fix |
|---|---|---|---|
| `UPDATE jobs SET state = 'done' WHERE state = 'new'`, which finds job 1 | cancels job 1, and adds job 2 | marked job 2 as done | In a block, an `UPDATE` is replayed only if it names its rows by a key |
| `INSERT INTO lines (parent) VALUES (lastval())`, and an `UPDATE` | updates the same row | stored 1 in place of 501: the serial number of the discarded attempt | A replay first restores `currval` and `lastval` |
| `DELETE FROM jobs WHERE id = 1`, or such an `UPDATE` | truncates or replaces the table, and loads it anew | changed the new row | The table's storage and its last truncation are part of a result's digest |

`ConcurrentChangesTest` has a test for each. The first fix has a price: in a block, a contested `MERGE`, or an `UPDATE` of a table without a key, fails with 40001.
Comparing the keys of the changed rows would replay more of them, but workers that write in parallel do not report keys.

**Still open.** A key is taken for a row's identity. If another client deletes a row and inserts one with the same key, a replayed `DELETE` or `UPDATE` by that key changes the new row.
That is a serial order, but PostgreSQL would have made the other client wait, and its row would have stayed.

## What held

| subject | trial | result |
|---|---|---|
| kept algebra, literal inserts, upserts, `MERGE`, `RETURNING` | 714 statements. Some 40 shapes were each run with up to 17 choices of literals: ordinals, `LIMIT`, `GROUP BY`, frames, type modifiers and `IN`. The search path and a view were changed too | No wrong answer. Some odd inputs are refused or get another error code, such as a fractional subscript. `UNION` may keep 1 where PostgreSQL keeps 1.0 |
| contested keys | 6 clients at 3 gateways raced upserts, merges and inserts for a minute | Each of 442 acknowledged writes counted once |
| rollups, the id index, old snapshots | 1,692 comparisons over 94 rounds of inserts, deletes, upserts, moved shapes and truncations, also in open transactions, on 100,000 to 150,000 points. `EXPLAIN ANALYZE` showed a rollup in use | All were equal |
| rollups under policies | 224 comparisons, by an owner and an analyst in turn, while the policies of both tables changed | All were equal |
| hidden rows | 37 probes of a policy and two views, by failing casts, nearest neighbours, `EXPLAIN`, upserts, `MERGE` and `RETURNING`; and the system tables | None showed more than the manual admits |

## Tests whose expectations had changed

- `UpgradeTest` lost the case in which every copy of a file has another wrong byte in the same block. That is less strict: such a table was mended, and no longer is.
- `TransactionsTest` and `MessageOrderTest` had come to expect the replay of an `UPDATE` without a key. The first expects 40001 again, and the second now uses a key.
- `RowConflictsTest` and `IsolationLevelsTest` prevent a replay, and check the same conflicts as before. `ToolsTest` follows owners and the replay by key.
- `HealingTest` lost a case about a merge's commit, which no longer exists. `PeerStateTest` follows the shorter timeouts, with a range that is as narrow.
- The black box only gained checks.

## Not tried

Faults, moves of tiles, concurrent use of one kept algebra, the console's tiles, timing, and a replay under a changed policy. The planted patches were not read.
