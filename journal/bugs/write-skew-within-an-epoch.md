# Two upserts could each change the row that the other had compared

**Found by** reading, in [the check of the one committer](../check-of-the-one-committer.md). Release 0.4 has the same code. No client was seen to meet it.

**Cause.** A row that the `WHERE` of `DO UPDATE` rejects must stay as it is until the commit. Its lock sees to that, and the load's read set does if the lock is lost.
`EpochValidator` checked a read set against earlier commits, but not against the loads before it in its own epoch. So two loads that had each compared the row that the other changed were both admitted, although no order of them explains that.
Locks are now lost after 1.2 s instead of 10 s, so this had become likelier.

**Fix.** A load waits for a later epoch if one before it changes a row that it has compared. It is then checked against that commit, and fails with 40001.

**Test.** `EpochValidatorTest.testLoadsThatEachChangeWhatTheOtherComparedShareNoEpoch`, which failed without the fix.

**Cost.** One look-up for each compared row.
