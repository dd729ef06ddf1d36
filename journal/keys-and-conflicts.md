# Keys by the statement, conflicts by the row

**The problem.** Keys were checked only at the commit, by grouping the whole table. Inside a transaction two rows could have one primary key,
and the commit then failed and took the good rows with it; no savepoint could help. Conflicts were found by a count of deletions for each table, so two people who
updated different rows could not both commit. Real QGIS in a transaction group lost its whole session to either (`qgis_saving.py`, scenes `duplicate_key` and `other_row`).

## Keys

There is no index, and a transaction's own rows lie in a sorter at the gateway. A query can read them only after they are sealed into a part and synced on two replicas.

| option | verdict |
|---|---|
| Run the old search at the end of each statement | Not built. On 3 million rows it takes 340 to 460 ms, and it would make a part of every single `INSERT` |
| An exact set of the transaction's keys at the gateway | Not built. It would have to follow deletions, updates, truncations, the workers' writes and every savepoint |
| **Hashes at the gateway that only rule duplicates out** | Chosen. The set only grows, so nothing has to be undone. A match costs one exact query |
| An index of keys in the segments | The real answer for large tables, and a change of the stored format. Left for upserts |

`KeyFilter` holds up to 2²⁰ hashes. Stored rows are probed by a query that reads no own rows. Once the probes have cost as much as reading the stored keys would,
those are read into the filter. For a table too large for that, the filter learns the least and greatest integer key, and new keys beyond them need no probe.
A statement with too many rows, or one that the workers write, is checked by a semi-join of its own parts with the table, or by grouping if it is a quarter of the table.
The commit joins the load's parts with the parts that came since, and usually finds that there are none. An `UPDATE` that assigns to no key column checks nothing.

The engine's own hash of a text is Java's 32 bits, which short codes share ("Aa", "BB"). Each false match would seal a part, so texts are hashed with Murmur3.

Seconds, three runs of each by turns; three workers, one psycopg client, all on four cores of a machine that was busy with other work. The first run of each is cold.

| | before (cab2c210) | after |
|---|---|---|
| `COPY` of 3 million rows into an empty table with a key | 8.46, 5.29, 5.58 | 8.00, 5.30, 4.14 |
| 100,000 more | 1.22, 0.68, 0.70 | 0.95, 0.49, 0.41 |
| one transaction of 3,000 `INSERT`s, empty table | 8.94, 2.69, 3.12 | 6.00, 2.46, 1.95 |
| the same, between the keys of 200,000 rows | 5.52, 2.44, 2.78 | 5.86, 2.87, 1.81 |
| the same, above the keys of 3 million rows | 4.50, 2.68, 3.06 | 3.63, 2.99, 1.88 |
| the same, **between** the keys of 3 million rows | 3.36, 2.54, 2.41 | **11.80, 12.32, 5.93** |
| 500 `INSERT`s, each under a savepoint, 200,000 rows | 3.73, 2.17, 1.75 | 2.64, 3.43, 1.79 |
| 20 `INSERT`s that each commit, 3 million rows | 9.13, 7.40, 6.80 | 0.89, 0.79, 0.60 |
| 10 `UPDATE`s that each commit, 3 million rows | 4.92, 3.85, 3.38 | 0.54, 0.60, 0.41 |

The one loss is a probe for each statement, 1 to 3 ms here. It grows with the table, and applies to random keys such as UUIDs too. Only an index removes it.
The filter and the span were not timed apart; the row in bold is what a statement costs when neither applies.

**What stays at the commit.** A key that another transaction commits meanwhile. PostgreSQL would have made that one wait. A run of bare `INSERT ... VALUES` shares one snapshot,
so there it may be a key that was committed just before the statement. The reverse, a duplicate of a row that has since been deleted, is checked again on a fresh snapshot.

## Conflicts

The first plan was to compare the row ids of both sides' tombstones. It fails when a merge has applied the other's tombstones in between, which in a small table takes two seconds.
To keep the table from merging while any transaction has deleted from it would let one idle editor stop all compaction.

`RowConflicts` counts instead. The catalog takes a table's rows to be those of its parts less its tombstones, which is true exactly if each tombstone names a live row.
So the commit counts the rows of the version that it would make, and a surplus is a conflict, whether the row went by a tombstone, a merge or a truncation.
The count is skipped if no part has gone and the footprints of the two sides' tombstones are disjoint. That test needs only the catalog, so it runs inside the compare-and-set.
Under `READ COMMITTED` the same check runs when a statement takes a newer snapshot, or the transaction would see two versions of one row.

A lone `UPDATE` or `DELETE` that loses runs again (`LoneChange`). The extended protocol sends the row count before the commit, so a run that finds another count ends with 40001.
It does not run again under a load label, nor in a block: there the client may have acted on what it read.

**Tests.** `UniqueKeysTest`, `RandomKeysTest` (against a set of keys), `RowConflictsTest` (with merges in between), and three races in `MessageOrderTest`.
