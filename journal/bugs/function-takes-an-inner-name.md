# A loader's function ran in an administrator's statement

**Found by** an independent test of rights.

**How it showed.** A loader created `pg_coerce_argument` or `pg_volatile_body`. An administrator's `REFRESH` or `UPDATE` then ran it, and stored a hidden longitude.

**Cause.** The inliner writes calls of those names into the text, and they were looked up among the functions of users.

**Fix.** Both count as built in, so they are never looked up, even if such a function exists already.

**Test.** `SmallRightsTest.testNoFunctionStandsInForThePlannersOwn` failed without the fix.

**Cost.** None.
