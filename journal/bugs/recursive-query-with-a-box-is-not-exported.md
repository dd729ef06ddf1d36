# A recursive query with a box could not be exported

**Found by** an independent test of files. A fix of rounded boxes had caused it.

**How it showed.** `query` failed with 0A000, where 0.3.0 wrote the file.

**Cause.** To get all digits of a box, the query was made a subquery.

**Fix.** `ExactResults` asks for boxes in their binary form, and leaves the query as it is.

**Test.** `FaithfulValuesTest.testRecursiveQueryExportsAnExactBox` failed without the fix.

**Cost.** None.
