# The retry of an earlier build's copy of a union failed

**Shown by** `retry-of-a-union-copy-fails-after-upgrade`: 2ac506ec commits a labelled `DROP TABLE IF EXISTS u; CREATE TABLE u AS ... UNION ALL ...`. Sent again after the upgrade, it got 55000. Nothing was lost.
Found by an independent test of [the fix](union-forgets-type-modifiers.md) that caused it.

**Cause.** `StoredEffects` demanded the stored table's definition, and the retry's columns have modifiers that the stored ones lack.

**Fix.** A stored column may lack the modifiers of one that the retry has from a query, in a table or a view. Modifiers that the client has written into a definition must still be there, since that build did not record them.

**Test.** `EarlierDefinitionsTest.theColumnsOfAQueryMayHaveModifiersThatTheyLacked`.

**Cost.** Not measured. The stored table stays without the modifiers.

**Attacked** by an independent test. The retry still failed if its load renamed the column. A second mend knew a query's columns by their types and modifiers.

**Attacked** by an independent test, at 0a74dcbe. Retried 11 labelled copies of queries after real upgrades from 0.1, 2ac506ec and 0e6dd529. All succeeded but one that renames a column of its copy (55000 after the first two), and, as documented, one of 0.1 whose CREATE fails.

**Attacked** by an independent test, at 66c424be. After real upgrades from 0.1 and 2ac506ec, four true retries succeeded, with renamed columns, a swap, a list of names and `LIKE`. Another load that differs only in a declared column's modifiers now passes too, if a query of it makes a column of that type (`earlier-label-takes-another-declared-type`).

**Undone.** That second mend acknowledged a load that it did not store, which is worse than the error that it mended. Columns are known by name again, and the test above has that case.

**Attacked** by an independent test, at 8d1830c9. After real upgrades from 0.1 and 2ac506ec, the other loads of `earlier-label-takes-another-declared-type` get 55000 again; true retries with a list of names or `LIKE` succeed, and those that rename a column get 55000, as at 0e6dd529. Another load still passes if its declared column has the name of a query's (`earlier-label-takes-another-type-of-the-same-name`).

**Then** the excuse was tied to the table that the query made, and no longer to names or types. That refuses the other load, and lets the retry that renames a column succeed (`soMayOneThatItsLoadRenames`).
The retry of a load that adds a column to such a table, or makes another `LIKE` it, gets 55000, as at 0e6dd529. That is part of `some-true-retries-fail`; `soMayOneOfATableThatIsMadeLikeIt` is its expected failure.

**Attacked** by an independent test, at 2ad77365. After real upgrades, five other loads were refused, and true retries with a rename, swap, truncation or index succeeded. One with `SET NOT NULL` gets 55000, as before.
Under a label of 0.1, one that updates the table which it has made gets XX000, as at 0e6dd529 (`retry-with-an-update-under-0.1-gets-xx000`); the rows are unharmed. That is not mended, and has no test.
