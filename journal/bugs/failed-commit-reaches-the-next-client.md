# Behind a pooler, a lone COMMIT gets another client's error (open)

**Found by** [a lead on transactions](../leads-transactions.md).

**How it shows.** One client's block fails. The next client on that connection sends `COMMIT` without `BEGIN`, and gets 40000 where PostgreSQL warns. It has nothing to store.

**Cause.** The gateway [remembers the loss](../commit-of-a-failed-block.md), because QGIS sends just that `COMMIT` at its second save, and would take a warning for success.

**What was tried.** `LostWrites` spares a client with another `application_name`. Between clients of one name and login, a transaction pooler sends nothing that tells them apart.

**Test.** `PooledLabelsTest.testLostBlockDoesNotFailTheCommitOfTheNextClient` is expected to fail.
