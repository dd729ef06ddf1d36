# Upserts, MERGE, and READ COMMITTED without locks

**Problem.** `ON CONFLICT`, `MERGE` and `RETURNING` on `UPDATE` and `DELETE` were refused. And of two transactions that changed one row, the second failed with 40001 unless it was a single
statement. PostgreSQL makes it wait, and then applies it. Most drivers open a block even for one statement.

## The statements are rewritten as those that we had

| statement | option | verdict |
|---|---|---|
| `MERGE` | one outer join, with a column that names the action | Not built. Its rows would all pass through the gateway, and `INSERT VALUES (id)` would be ambiguous, where PostgreSQL shows that clause only the source |
| | **an `UPDATE`, `DELETE` or `INSERT` for each clause**, on one snapshot, and a query for rows that match twice | Chosen. Workers write a large one in parallel. The source is read once for each, so one that may differ between readings is refused |
| `ON CONFLICT` | the same rewriting | Not built. `DO NOTHING` with several keys is sequential: a row that loses on one key must not block a later row on another. Defaults such as `nextval` must be drawn once |
| | **the proposed rows pass through the gateway in chunks** | Chosen. `RETURNING` keeps their order, on which ORMs rely |
| `RETURNING` | **a query over the changed rows** | It sees generated and serial values. It cannot see the tables of `FROM` or `USING` |

## Two changes of one row

[Row locks](row-locks.md) have since replaced the replay that this section chose.

| option | verdict |
|---|---|
| row locks | Not built. They need a lock service that outlives gateways, deadlock detection, and a call for every change, with or without a rival |
| run a lone statement again | This was the old way. It fails in a block, and whenever the second run gives another count |
| **replay the transaction, and compare each result with what the client was told** | Chosen (`TransactionReplay`). It costs nothing but a hash until there is a conflict |

A replay with equal results is the same to the client as a transaction that ran later. `UPDATE ... RETURNING n` never gives an equal result, nor does the loser of `ON CONFLICT DO NOTHING`.
But outside a block the result is still in the gateway's write buffer when the commit runs, so the new result replaces it (`UnsentResult`).
We first planned to commit before writing the result. An error in printing a value would then have reported a committed change as failed.

An old test showed what equal counts do not prove. A block ran `DELETE FROM incoming`, another client replaced the row, and the replay deleted the new one with the same count.
The manual promises that rows which are loaded after a `DELETE` stay. So in a block, a `DELETE` is replayed only if it names its rows by a key. [The same goes for `UPDATE`](attack-on-feeds-and-rights.md).

**What still fails with 40001** is a block whose client has seen a value that the replay would change, or may have: it has read after writing, or returned the contested value. Only locks would mend that.

**Tests.** The transcript `upserts.sql`, `ConcurrentChangesTest`, and the random scripts and interleaved transactions of `peers.changes`.
