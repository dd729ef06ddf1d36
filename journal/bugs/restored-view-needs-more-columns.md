# A restored view needed columns that it never read

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** An analyst's view of two granted columns failed with 42501 after a restore, if one had been renamed.

**Cause.** The dump replaces such a table by a subquery, which listed all its columns.

**Fix.** The subquery lists only the columns that the query may use. A backup that release 0.3 made keeps its longer text.

**Test.** `ClosedRestoreTest.testViewOfARenamedColumnNeedsNoOtherColumns`. Without the fix it failed with 42501.

**Cost.** None that is known.
