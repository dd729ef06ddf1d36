# A prepared statement gave other columns under the old names

**Shown by** `prepared-statement-keeps-old-column-names`: after the table was made anew, "lat" was the longitude.

**Found by** the review of 2ac506ec.

**Cause.** Only the types of the result were compared, and its description was kept for ever.

**Fix.** Names, types and modifiers are compared, and each Describe looks at the tables again. Only the parameters' types are kept.

**Test.** `MessageOrderTest.aPreparedStatementGivesOnlyTheColumnsThatItWasDescribedWith`.

**Cost.** Each Describe plans the statement. Not measured.
