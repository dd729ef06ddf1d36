# Our own CSV lost its empty texts under a name that starts with #

**Shown by** the case `own-csv-loses-empty-texts`: they came back as NULL.

**Found by** an independent test of files.

**Cause.** The writer quotes such a name, and the reader took those quotes for the sign of a writer that quotes everything.

**Fix.** Those quotes are needed, so the second name decides. The manual now gives the rule.

**Test.** `FaithfulValuesTest.testOwnCsvKeepsEmptyTextsUnderAQuotedName`. Without the fix, the count was 0.

**Cost.** None.
