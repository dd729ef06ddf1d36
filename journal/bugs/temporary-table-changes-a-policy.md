# A temporary table changed what a policy meant

**Found by** an independent test of rights.

**How it showed.** With `has_table_privilege('nests'::regclass, 'UPDATE')` in a policy, a reader made a temporary table `nests` and saw all hidden rows. A view's `regclass` constant likewise followed the name after a rename (`view-regclass-follows-the-name`).

**Cause.** The constant was looked up at each reading, by the reader's search path.

**Fix.** `RegclassLiterals` binds such constants in views, policies and `RETURN` bodies to the table's oid, which is then a dependency. A constant that was never bound, as in a definition of release 0.3, is looked up in `public` first.

**Test.** `EarlyBindingTest.aTemporaryTableDoesNotChangeAPolicysRegclass` showed the eagle without the fix, and `aViewsRegclassFollowsItsTable` the other table's column.

**Cost.** A table that such a constant names is dropped only with `CASCADE`, as in PostgreSQL.
