# A prepared literal followed a later time zone

**Found by** an independent test of clients.

**How it showed.** After `SET TimeZone`, a prepared `DELETE` removed 29 rows where PostgreSQL removes 24. After `SET DateStyle`, 2 January became 1 February.

**Cause.** A prepared statement keeps tokens, and each execution planned them with the settings of its own moment.

**Fix.** A `Command` keeps the settings under which it was prepared, and planning reads its literals with those. Casts, parameters and output follow the session, as in PostgreSQL.
Rewriting the literals, as a view does, lost: it refuses a text that is used both as a time and as a string.
A function's `RETURN` body had the same mistake, and does get its literals rewritten when it is made.

**Test.** `PreparedValuesTest.testLiteralKeepsTheSettingsOfItsPrepare` left 19 rows instead of 24 without the fix. `testViewsAndDefaultsIgnoreTheSettingsOfAPrepare` and `QueryFunctionsTest.testReturnBodyKeepsTheDatesThatItsAuthorMeant` failed too.

**Cost.** A `RETURN` body with a digit in a string is described three more times when it is made. Bodies that an earlier release stored still follow their caller.

**Then** an independent test of the fix found that the settings of the `PREPARE` also reached the quoted bodies of functions, which PostgreSQL reads later. `SessionZone.ofBodies` keeps them apart. `QueryFunctionsTest.testQuotedBodyIgnoresTheSettingsOfAPrepare` failed without this.
