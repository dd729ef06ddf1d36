# A statement got 23505 for an earlier statement's key

**Found by** an independent run of `faults/feed`, seed 55127.

**How it showed.** A block inserted key 9, and its gateway was paused. Another client committed key 9. The block's next statement, a `MERGE` of the absent key 12 under a savepoint, got 23505, so its client took key 12 for present. The `COMMIT` failed, and no stored row was wrong.

**Cause.** The pause cost the block its lock. [Before a statement reads](open-insert-takes-anothers-row.md), `UniqueKeyCheck.checkBase` looks for the block's keys among the rows that others have committed, and gave that statement the error that the commit would have got.
The record does not name the key, so this is inferred; losing the lock on purpose gives the same answers.

**Fix.** If the client can go back to a savepoint, and the statement has written no key yet, it gets 40001. Without a savepoint the error ends the whole transaction, of which 23505 is true, so that stays.

**Cost.** None.

**Test.** `LostLocksTest.testStatementUnderASavepointIsNotBlamedForAnEarlierKey`, whose five statements failed without the fix. The run itself was not repeated.
