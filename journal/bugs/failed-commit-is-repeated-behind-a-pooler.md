# One client's failed COMMIT is repeated to another's

**Found by** an independent test through PgBouncer.

**How it shows.** A block with writes fails. The pooler hands the connection on, and the next client's `COMMIT` outside a block gets 40000, with the first one's error text.

**Cause.** The [loss of a block's writes](../commit-of-a-failed-block.md) outlasts the block, because QGIS sends a bare `COMMIT` for its second save and would report success.

**Fix.** The loss counts only under the `application_name` that had it. A pooler replays each client's own, so other applications are spared.

**Test.** `CommitAnswersTest.testLostBlockFailsOnlyTheCommitsOfItsOwnApplication` failed without the fix. It sends what a pooler would; PgBouncer was not run.

**Cost.** None.

**The second fix.** Most programs end a failed block with `ROLLBACK`, and then know of their loss. QGIS sends one without telling its user, but it sets a savepoint before every edit.
So the `ROLLBACK` of a block without savepoints now ends the refusals, until a `SAVEPOINT` outside a block shows that the client takes it for open.
`CommitAnswersTest.testRollbackOfABlockWithoutSavepointsEndsItsLoss` and `PooledLabelsTest.testLostBlockDoesNotFailTheCommitOfTheNextClient`, which runs PgBouncer, failed without that.

**Still open** for two clients of one name, if the first one's `COMMIT` failed or its block had savepoints, and the second sends `COMMIT` without `BEGIN`.
The server then gets the very same messages as from one client that commits twice, and the manual promises that client a second 40000. So no rule can serve both.
Ending every outcome with its transaction, with a setting for QGIS's role, would by default report a lost edit as saved, which is worse than a needless error.
`testLostBlockSparesTheNextClientOfAPooler` is expected to fail.
