# A feed failed a reload that changed only its own rows

**Found by** an independent test of [the fix that lets a feed pass a reload](feed-waits-for-a-reload.md), which had caused it.

**How it showed.** After `TRUNCATE`, any upsert, `MERGE`, `UPDATE` or `DELETE` got 40001 once one `INSERT` had passed, whichever rows it changed.

**Cause.** [The guard of later rows](reload-takes-a-concurrent-load.md) asked only whether the table had any, before the statement ran.

**Fix.** It asks afterwards, and in a truncated table whether the block has removed one. A scan of the block's own parts finds as many rows as their counts say only if every tombstone names one of its own rows.

**Test.** All seven runs of `ReloadsTest.testReloadChangesItsOwnRowsBesideTheLoad` failed without the fix. Three more blocks that do change the feed's row must fail.

**Cost.** Once a feed has passed, each such statement counts the block's rows. An `UPDATE` without `WHERE` still gets 40001, since it finds the feed's rows too.
