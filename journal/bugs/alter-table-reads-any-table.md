# ALTER TABLE read any table

**Found by** an independent test of rights.

**How it showed.** An analyst ran `ALTER TABLE mine ALTER x TYPE text USING f()`, where `f` read a recursive view of a closed table. A failing cast put the values into the error.

**Cause.** The copy of the altered table was planned with all rights, so that policies would drop none of its rows. That covered the user's expression too, and a recursive query runs while it is planned. The search for the word `select` did not see into functions.

**Fix.** The copy is planned with the statement's own rights. Only the scan of the altered table is exempt (`StatementRights.rewriting`), it counts as an audited read, and no query may run during that planning. The search for words is gone. One caller still plans without restriction: `AddedSystems` reads `spatial_ref_sys` by a fixed text, and only if that is a table.

**Test.** `BorrowedRightsTest.alterTableReadsNoOtherTable` got an error with the word eagle without the fix, and `alterTableNeedsTheRightToCallAFunction` got no error.

**Cost.** None was measured or is expected.
