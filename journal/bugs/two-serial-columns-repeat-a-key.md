# A key of two serial columns could be stored twice

**Found by** an independent test of transactions, by reading.

**How it showed.** One writer gave the first column and drew the second, and another did the opposite. Each gave the number that the other drew, and neither waited or looked for the key.

**Cause.** A key with any number fresh from a counter needs no check, because whoever gives that number checks instead. Here both writers had a fresh one.

**Fix.** `DuplicateKeys` spares the check only if all serial columns of the key are drawn.

**Test.** In `LockWaitsTest.testKeyOfTwoSerialColumnsIsCheckedIfOneIsGiven`, the second writer committed at once without the fix.

**Cost.** Such an `INSERT` searches for its keys, as one with a given key always has.
