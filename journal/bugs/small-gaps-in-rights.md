# Four small differences in rights

**Found by** an independent test of rights.

**How it showed.** `ALTER ... USING` needed no `EXECUTE`. A stranger's policy blocked an owner's `DROP ... CASCADE`. `CREATE UNIQUE INDEX` showed a hidden key. `DELETE ... RETURNING 1` deleted fewer rows than without `RETURNING`.

**Cause.** The first was [alter-table-reads-any-table](alter-table-reads-any-table.md). Dropping a dependent policy needed its table's owner. Only changes of rows concealed keys. Any `RETURNING` counted as a read.

**Fix.** The owner of a dropped relation, but no mere loader, takes the policies on it along. Altering a table that one cannot read in full conceals keys. `RETURNING` reads only if it names a column.

**Test.** `ProtectedObjectsTest`: `aStrangersPolicyKeepsNobodyFromATable`, `aNewKeyShowsNoHiddenValue` and `returningAConstantNeedsNoSightOfTheRows` each failed without the fix, as described above.

**Cost.** None was measured or is expected.
