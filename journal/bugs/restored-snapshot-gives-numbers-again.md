# A table from a backup of a snapshot gave its numbers again

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A table of a named snapshot was dropped before the backup. After `restore --snapshot`, its next row got the id 1.

**Cause.** The counter was deleted soon after the drop, so the dump saw an unused sequence.

**Fix.** `SequenceCounters.forgetDropped` spares the counters of all sequences in history. A counter that release 0.3 has deleted stays lost.

**Test.** `RestoredDefinitionsTest.testCountersStayWhileHistoryHasTheirSequences`. Without the fix the snapshot's positions changed.

**Cost.** The catalog keeps a small entry for each dropped sequence while history has it.
