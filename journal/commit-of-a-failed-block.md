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

The loss is remembered until the client shows that it knows: by `BEGIN`, by a write for which it has set no savepoint, or by the `ROLLBACK` of a block that had none. QGIS answers a failed read with `ROLLBACK` and goes on,
with a `SAVEPOINT` before each write. Those writes would each commit alone, so they are refused too. Such a `SAVEPOINT` [renews the refusals](bugs/lone-write-hides-a-lost-block.md) that a plain write had ended.

A `READ ONLY` block is exempt unless it changed something first, since it has no writes to lose. The first version failed its `COMMIT` too, and a comparison with PostgreSQL found that.

**Cost.** A program that ignores an error and then commits gets an exception where PostgreSQL is quiet. It had lost its writes without knowing.

**What was kept.** `CopiedTables` and `RefusedSystem` look like more guesses about failed blocks, and are not. The first stands in for the table locks of `ALTER`, `DROP` and `TRUNCATE`:
without it, rows that others commit during a copy-and-swap are lost. The second acts outside any block, where GDAL goes on after `spatial_ref_sys` has refused a row.
They can go when there are table locks, and when that table can be written.

**Tests.** `CommitAnswersTest`, `CursorsTest`, and real QGIS in `ToolsTest.testQgisReportsEditsThatLostARace`.

**A fault test that leaned on the old rule.** `deleted-rows-wedge-a-worker` lets a count time out in a block with writes, and its driver then sends `COMMIT`. That now fails, so the case
cannot tell whenever the count is slow. Exempting cancels would mend it, but QGIS cancels reads inside its transaction. `faults/timeout-among-deleted-rows` has the same rows, timeout and demands, and ends the failed block with `ROLLBACK`.
