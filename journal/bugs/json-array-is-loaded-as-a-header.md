# A JSON array was taken for a CSV header

**Found by** an independent test of files.

**How it showed.** An array of features made a table without rows, and GPX a table of lines of XML.

**Cause.** All text that did not start with a brace was CSV.

**Fix.** An array is read as features, and XML is refused.

**Test.** `FaithfulValuesTest.testArrayOfFeaturesIsLoaded` and `testOtherJsonAndXmlAreNotTakenForCsv` failed without the fix.

**Cost.** None.
