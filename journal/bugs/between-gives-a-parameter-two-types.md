# BETWEEN gave a parameter two types

**Found by** an independent test of clients.

**How it showed.** `$1 BETWEEN opened AND closed` read one value as an instant and as a date, and gave a row too many.

**Cause.** Types were inferred before a Bind only if the text repeated a parameter. But `BETWEEN` and `IN` of rows repeat one during translation.

**Fix.** Every statement with an untyped parameter is described before its first Bind. A list of the forms that repeat an operand lost, since the next such form would have been missed.

**Test.** `PreparedValuesTest.testParameterThatIsComparedTwiceHasOneType` gave true for both forms without the fix. In 267 variants of the transcripts' queries, each with one string made an untyped parameter, the answers were PostGIS's.

**Cost.** An unnamed statement with an untyped parameter, as psycopg sends strings, is planned twice. That was not timed.

**Then** 1,733 such variants of the outside suites' statements showed one form that the fix had broken: `NULL::int = ALL ($1)` lost its parameter's type to folding. It is mended, and its case in `testStatementIsDescribedWithoutItsValues` failed before.
