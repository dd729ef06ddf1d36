# After a wait, some subqueries took other rows than PostgreSQL's

**Found by** the fixes for [new partners](waiter-accepts-a-new-partner.md) and [volatile functions](volatile-waiter-reads-later-rows.md), which left these forms.

| how it showed | cause | fix |
|---|---|---|
| An `EXISTS` with its own `WITH` kept its partners, and so spared a row that PostgreSQL deletes | The algebra does not show a `WITH` | The parser notes it in `CallMeaning.Subquery` |
| An `EXISTS` in which a further subquery reads the target accepted a new partner | It becomes a dependent join, which shows no partners | It fails with 40001 if a row still passes, and has changed in a column that the subquery reads. Otherwise the answer is certain |
| A subquery among a volatile function's arguments read the latest rows | The inlined call was marked as a whole | `QueryInliner` marks the arguments apart |
| A volatile function in `RETURNING` read the rows from before the wait | The whole list ran on the first snapshot | The list is marked too, and reads both snapshots through `EarlierTables` |

**Left.** Where it fails with 40001, PostgreSQL answers. To do the same, the whole condition would have to be translated a second time, for the row's former version. `LockWaitsTest.testExistsWithAFurtherQueryIsTestedAsInPostgresql` is expected to fail, as `nested-subquery-fails-after-a-wait`.

**Tests.** In `LockWaitsTest`, these failed without the fixes: `testExistsWithItsOwnWithIsTestedAnew`, the first run of `testWaiterFailsRatherThanGuessItsPartners`, two new runs of `testOnlyAVolatileFunctionSeesTheHoldersOtherChanges`, and `testVolatileFunctionInReturningSeesTheHoldersOtherChanges`.

A run on PostgreSQL 15 then corrected one expectation: in `RETURNING`, even a subquery that reads no row calls its function after the wait.

**Cost.** A waiter with such a dependent join runs one more query. It also gets 40001 where its changed row has in fact kept its partner.
