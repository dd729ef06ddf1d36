# A table that came back closed opened another

**Found by** the author, who looked for [a fault of restored snapshots](restored-snapshot-lacks-its-rights.md) in other restores.

**How it showed.** One table's policy hid the ids that a second table listed. A restore left out the second's policies, since one named a missing role. Readers then saw every row of the first.

**Cause.** A closed table looks empty, and `NOT IN` an empty list holds for every row.

**Fix.** A restore also closes each table whose policies read one that it has closed, be it through views and functions, and names it. Such a view gets `security_invoker`, also in a snapshot that comes back closed, which an independent test showed to be needed (`restored-snapshot-opens-a-negated-view`).

**Test.** `RestoreBesideOthersTest.testTableWhosePolicyReadsAClosedOneIsClosedToo` and `testViewThatReadsAClosedTableRunsAsItsReader` failed without the fix.

**Cost.** Harmless views over a closed table lose their owner's rights too. One more read of `system.definitions` in a restore. `system.restore_table` brings back one table, and does not look at the policies of others.
