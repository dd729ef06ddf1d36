# A setval beside an alteration

**Shown by** `setval-beside-an-alteration`, found by an independent test of the fixes of views and salvage: beside a loop of `ALTER TABLE`, 21 of 120 inserts of one run got a number below an acknowledged `setval`. No row was lost, and no number doubled. The author, by reading, found that an older snapshot does the same without a race.

**Cause** A counter belonged to a table's id, and the altered copy has another. A `setval` that moved the original's after the commit had read it was never carried over.

**Fix** A table names its counter, and the copy names its original's, so nothing is carried over. Doing that [at the commit](alteration-forgets-a-setval.md) had left this gap. A table that names none counts on its own, so stored counters need no migration.

**Test** `GivenSerialsTest.aSetvalThatHasNotSeenAnAlterationCounts` and `theCounterOutlivesTheTableThatWasCopied`.

**Cost** One more field in the catalog, for a table that has been copied. Speed: not measured.

**Attacked** by an independent test, at 0a74dcbe. No number came twice or below an acknowledged setval in 167 inserts beside 109 setvals, alterations (five succeeded) and a killed and a paused coordinator. Altered tables kept their counters through upgrades from three earlier builds, a kill, and restores of those builds' backups.
