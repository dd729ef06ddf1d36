# A policy's new condition meant an outer column

**Found by** a reading of `PolicyStatements`.

**How it showed.** After `ALTER POLICY ... USING (rare IN (SELECT rare FROM t))`, every row passed. The column `t.rare` was newer than the `WITH CHECK` that the policy kept.

**Cause.** Both conditions share one list of sources, and the kept one's entry won. It lacked the column, so the name meant the outer table's.

**Fix.** The new entry wins. If the kept condition might then mean something else, the statement fails with 0A000 and asks for both conditions.

**Test.** `PolicyColumnsTest.testNewConditionSeesAColumnThatIsNewerThanTheKeptOne` and `testOneNameDoesNotMeanTwoTables` failed without the fix.

**Cost.** None was measured or is expected.
