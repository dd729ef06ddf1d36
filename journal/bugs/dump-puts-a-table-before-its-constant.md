# A dump made a table before the one that its default names

**Found by** an independent test of [bound constants](default-regclass-follows-the-name.md). Release 0.3 fails too.

**How it showed.** Loading the output of `pg_dump` lost a table whose default has a `regclass` constant of a table later in the alphabet.

**Cause.** `pg_depend`, by which `pg_dump` orders its output, had no row for such a constant.

**Fix.** It lists the tables that defaults and checks are bound to.

**Test.** `RuleConstantsTest.testDumpLearnsWhichTableMustComeFirst` failed without the fix.

**Cost.** None.
