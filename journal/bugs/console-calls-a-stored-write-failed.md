# The page misreported what became of a write

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** A write whose answer was cut off said "Failed", though it was stored. `BEGIN; INSERT ...` said `INSERT 0 1`, though it was rolled back.

**Cause.** The page took every error for a refusal, and the gateway sent the last statement's tag whatever became of its transaction.

**Fix.** Only an error from the gateway counts as a failure. Anything else is "Outcome unknown", which the tab remembers through a reload. A transaction that is left open gives the tag `ROLLBACK`. An error after a `COMMIT` says that the earlier work stays.

**Test.** Without the fix, `PageWritesTest.testWriteWithoutAnAnswerMayHaveBeenStored` got "Failed", `testWriteThatIsRolledBackIsReportedSo` got `INSERT 0 1`, and `testFailureAfterACommitSaysWhatStays` got the bare error.

**Cost.** A query whose answer is lost gets the same words, since the page does not parse SQL.
