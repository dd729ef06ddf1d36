# The retry of an earlier build's copy of a union failed

**Shown by** `retry-of-a-union-copy-fails-after-upgrade`: 2ac506ec commits a labelled `DROP TABLE IF EXISTS u; CREATE TABLE u AS ... UNION ALL ...`. Sent again after the upgrade, it got 55000. Nothing was lost.
Found by the tester of [the fix](union-forgets-type-modifiers.md) that caused it.

**Cause.** `StoredEffects` demanded the stored table's definition, and the retry's columns have modifiers that the stored ones lack.

**Fix.** A stored column may lack the modifiers of one that the retry has from a query, in a table or a view. Modifiers that the client has written into a definition must still be there, since that build did not record them.

**Test.** `EarlierDefinitionsTest.theColumnsOfAQueryMayHaveModifiersThatTheyLacked`.

**Cost.** Not measured. The stored table stays without the modifiers.
Since a query's columns are known by their types and modifiers, a declared column passes for one if any query of the load has made its like. So under a label with which 2ac506ec made `t (p numeric)` and a staging table with a `numeric(6,2)`, the same load with `p numeric(6,2)` is acknowledged, and `t` stays as it was, against P8.
0e6dd529 refused it with 55000. A tester who did not write the fix found that (`earlier-label-takes-another-declared-type`). It is not mended, and has no test: the load would have to follow each column of a query through its renamings.

**Attacked** by a tester who did not write the fix. The retry still failed if its load renamed the column. A query's columns are now known by their types and modifiers.

**Attacked** by a tester who did not write the fix, at 0a74dcbe. Retried 11 labelled copies of queries after real upgrades from 0.1, 2ac506ec and 0e6dd529. All succeeded but one that renames a column of its copy (55000 after the first two), and, as documented, one of 0.1 whose CREATE fails.

**Attacked** by a tester who did not write the fix, at 66c424be. After real upgrades from 0.1 and 2ac506ec, four true retries succeeded, with renamed columns, a swap, a list of names and `LIKE`. Another load that differs only in a declared column's modifiers now passes too, if a query of it makes a column of that type (`earlier-label-takes-another-declared-type`).
