# The COMMIT of a failed block

**The problem.** PostgreSQL answers it with the tag `ROLLBACK`, which QGIS, GDAL and most drivers take for success. We failed it with 40000 only after an error
that PostgreSQL "would not have made". That took a list of 22 SQLSTATEs and three regular expressions, over error messages and over text that did not parse, and each attack added to them.
It also missed a case: after a `COMMIT` that had failed by a conflict, QGIS keeps its transaction, and a second save sends a bare `COMMIT`, which got only a warning.

| rule | verdict |
|---|---|
| Always the tag, as in PostgreSQL | An editor's save reports success and stores nothing. We have errors that PostgreSQL lacks, such as a conflict where it would wait |
| By the kind of error | What we had. No user can predict it |
| By the client's name | A guess too, and wrong behind a pooler |
| Always an error | Breaks harmless probes, which end a failed read with `COMMIT` |
| **An error if the block has sent a write** | Chosen (`LostWrites`). Text that does not parse counts as a write |

The loss is remembered until the client shows that it knows: by `BEGIN`, or by a write for which it has set no savepoint. QGIS answers a failed read with `ROLLBACK` and goes on,
with a `SAVEPOINT` before each write. Those writes would each commit alone, so they are refused too. Such a `SAVEPOINT` [renews the refusals](bugs/lone-write-hides-a-lost-block.md) that a plain write had ended.

A `READ ONLY` block is exempt unless it changed something first, since it has no writes to lose. The first version failed its `COMMIT` too, and a comparison with PostgreSQL found that.

**Cost.** A program that ignores an error and then commits gets an exception where PostgreSQL is quiet. It had lost its writes without knowing.

**What was kept.** `CopiedTables` and `RefusedSystem` look like more guesses about failed blocks, and are not. The first stands in for the table locks of `ALTER`, `DROP` and `TRUNCATE`:
without it, rows that others commit during a copy-and-swap are lost. The second acts outside any block, where GDAL goes on after `spatial_ref_sys` has refused a row.
They can go when there are table locks, and when that table can be written.

**Tests.** `CommitAnswersTest`, `CursorsTest`, and real QGIS in `ToolsTest.testQgisReportsEditsThatLostARace`.

**A fault test that leaned on the old rule.** `deleted-rows-wedge-a-worker` lets a count time out in a block with writes, and its driver then sends `COMMIT`. That now fails, so the case
cannot tell whenever the count is slow. Exempting cancels would mend it, but QGIS cancels reads inside its transaction. `faults/timeout-among-deleted-rows` has the same rows, timeout and demands, and ends the failed block with `ROLLBACK`.

## Details as of release 0.3

### Savepoints

`SAVEPOINT`, `RELEASE` and `ROLLBACK TO` work in a block, for rows, definitions, users and settings. They differ from PostgreSQL's in these ways:

- If another transaction commits the same key first, the duplicate is found only at the commit, which no savepoint can save.
- An error or `ROLLBACK TO` closes the protocol's open portals, such as that of JDBC's `setFetchSize`. Earlier cursors of `DECLARE` stay, but fail after a cancel or timeout.
- A savepoint makes a part of its own for every 256 KiB of rows, and after 32 MiB (some 100,000 short rows sent one by one) for every write. A transaction makes 256 for that.
  A later savepoint may be unable to take back rows added to, or a `TRUNCATE` or `DROP` of, a table written before it. Nor can one be gone back to that has had 500 open ones before it and 500 after it.
  Then `ROLLBACK TO` **ends the connection** with 40000, since drivers would swallow a mere error, and nothing is stored. At most 100,000 can be open.
