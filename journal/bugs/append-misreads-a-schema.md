# system.append did not take schema.table

**Found by** an independent test of transactions, as a lead.

**How it showed.** `CALL system.append('st.a', 'st.b')` gave 42P01, and only `'"st"."a"'` worked.

**Cause.** Only `restore_table` tried both readings of a name with a dot.

**Fix.** Both procedures use `TableName.ofListed`. A table of `public` whose name has the dot still comes first.

**Test.** `DefinitionConflictsTest.testAppendTakesNamesWithTheirSchema`, which failed without the fix.

**Cost.** None.
