# A signature that only PostGIS has was said not to exist

**Shown by** `ST_Relate` with a rule and `ST_OffsetCurve` with options: 42883, where [sql.md](../../docs/sql.md) promises 0A000.

**Cause.** Only the function's name was asked for.

**Fix.** `MissingOverloads` lists them. They were found by calling each signature of each `st_` function in PostGIS 3.3's `pg_proc`. A call that PostGIS would not take either keeps 42883.

**Test.** `ExpressionsTest.aSignatureThatOnlyPostgisHasIsNotSupported`.

**Cost.** None.

**Attacked.** Of about 20 calls with other signatures, named arguments or wrong types, each had the answer or error of PostGIS, or 0A000.
