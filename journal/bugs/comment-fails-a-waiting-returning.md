# A comment failed a waiter's RETURNING

**Found by** an independent test of [the fix for volatile functions in `RETURNING`](nested-exists-differs-after-a-wait.md), which had caused it.

**How it showed.** The list had a volatile function and a subquery. The statement got 40001 if the subquery's table got a comment, a grant or an index during the wait.

**Cause.** `EarlierTables` demanded an unchanged definition, as the recheck of a change does.

**Fix.** To read a table as it was needs only its columns and its log. The recheck asks for the rest by itself.

**Test.** Two runs of `LockWaitsTest.testVolatileFunctionInReturningSeesTheHoldersOtherChanges` failed without the fix.

**Cost.** None.
