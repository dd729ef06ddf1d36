# One client's failed COMMIT is repeated to another's

**Found by** an independent test through PgBouncer.

**How it shows.** A block with writes fails. The pooler hands the connection on, and the next client's `COMMIT` outside a block gets 40000, with the first one's error text.

**Cause.** The [loss of a block's writes](../commit-of-a-failed-block.md) outlasts the block, because QGIS sends a bare `COMMIT` for its second save and would report success.

**Fix.** The loss counts only under the `application_name` that had it. A pooler replays each client's own, so other applications are spared.

**Test.** `CommitAnswersTest.testLostBlockFailsOnlyTheCommitsOfItsOwnApplication` failed without the fix. It sends what a pooler would; PgBouncer was not run.

**Cost.** None.

**Still open** for two clients of one name. The server then gets the very same messages as from QGIS saving twice, so it cannot answer them differently, and a lost edit is worse than a needless error. A client that sends `BEGIN` first is never affected.
`testLostBlockSparesTheNextClientOfAPooler` is expected to fail, as is `PooledLabelsTest.testLostBlockDoesNotFailTheCommitOfTheNextClient`, which runs PgBouncer.
