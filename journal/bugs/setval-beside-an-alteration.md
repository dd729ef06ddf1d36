# A setval beside an alteration (open)

**Shown by** `setval-beside-an-alteration`, found by the tester of the fixes of views and salvage: beside a loop of `ALTER TABLE`, 21 of 120 inserts of one run got a number below an acknowledged `setval`. No row was lost, and no number doubled. The author, by reading, found that an older snapshot does the same without a race.

**Cause** A counter belongs to a table's id, and the altered copy has another. A `setval` that moves the original's after the commit has read it is never carried over.

**Tried** Carrying it over [at the commit](alteration-forgets-a-setval.md), and [counting on the original's](rolled-back-alteration-forgets-a-setval.md) until then. Not yet tried: one counter for a table's whole `Ancestry`, which needs a migration of the stored ones.

**Test** `GivenSerialsTest.aSetvalThatHasNotSeenAnAlterationCounts`, which is expected to fail.
