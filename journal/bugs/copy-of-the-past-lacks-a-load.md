# A copy of the past lacked a load, which the TRUNCATE then removed

**Found by** an independent test of the last fixes, by reading.

**How it showed.** A block archived `system.added('inbox', since, now())`, and emptied the inbox. A row that was acknowledged between `BEGIN` and the copy was in neither table. So it was if the block had first read a version, and copied up to that.

**Cause.** The [guard of such a copy](truncation-after-a-copy-of-what-is-new-loses-a-load.md) began at the copying statement.

**Fix.** It begins with the transaction. A copy of the past is outdated if the table's last change is later than both the copied state and the transaction's first version. That is its first snapshot, or the version of any time that it names and that is not before its start.
What was written before the transaction may still be left out, since an undo does that on purpose. Comparing the commit's time with the start lost, since a gateway's slow clock would then fail an undo.

**Cost.** None beyond 40001 in those blocks.

**Test.** `CopiesOfThePastTest.testRemovalFailsIfTheCopyLacksALoadDuringTheBlock` failed without the fix, for all four ways to take the table away.
