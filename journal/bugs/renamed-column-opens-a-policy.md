# A rename opened a policy with a NATURAL JOIN

**Found by** an independent test of the fixes of rights.

**How it showed.** A policy joined `(SELECT nests.species)` naturally to a table. After that column's rename it passed every row.

**Cause.** This came with [binding columns by id](../columns-of-policies.md); release 0.3 refused the rename. The binding kept what each name reads, but not the name that a subquery's column takes from it.

**Fix.** Binding gives such a column an alias, as PostgreSQL does when it prints one. While a policy has a subquery and a star of its own table, that table's column names cannot change (0A000).

**Test.** Two cases of `PolicyColumnsTest.testPolicyFollowsRenames`, and `testStarInASubqueryKeepsTheTablesColumnNames`, failed without the fix.

**Cost.** Such a star also stops `ADD COLUMN`.
