# A repeated restore lost the labels

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A restore lost its connection at `COMMIT` and was run again. The first commit landed late, and the second failed. The rows were there without their labels and producers.

**Cause.** A restored label waits for the marker of one restore. The second attempt overwrote the records of the first, which was still open.

**Fix.** A record keeps those of all other open restores in the optional field `other_restores`, and counts from the first of their markers. Attempts whose lease has ended without a marker are dropped, so repeating a restore uses up no room. Refusing the second attempt lost, since the first may hang for long.

**Test.** `RestoredLabelsTest.testLaterAttemptThatFailsLeavesTheLabelsOfAnOpenRestore` forces the order. Without the fix the restored label could be used again.

**Cost.** None that is known.
