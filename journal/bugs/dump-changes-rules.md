# `pg_dump` lost or changed views, policies and functions

**Found by** an independent test of clients and upgrades, as `dump-loses-rules-that-call-functions`, `dump-unbinds-a-return-body`, `dump-shifts-dates-of-rules`, `dump-doubles-a-qualified-operator` and `dump-of-an-audited-table-is-refused`.

**How it showed.** A view or policy that called a function in `public` did not load, so a lost restrictive policy showed hidden rows. A `RETURN` body read another table of its old name. Dates moved with the loading session's zone. A text that had come from a dump got `OPERATOR(public.` twice. Geoquilt refused its own dump of an audited table.

**Cause.** PostgreSQL prints a definition from its parsed form. Geoquilt keeps text, and `PortableText` fixed only the names of tables and of PostGIS. `pg_get_function_sqlbody` was NULL, so a bound body was dumped as a quoted one.

**Fix.** `PortableText` also gives functions their schema, and writes times so that every session reads them alike. Bound bodies go through it, and `pg_depend` lists their sources. A table or materialised view can be created `WITH (audit_reads)`.

That fix put a body that groups by a primary key before the key, as a second independent test found (`dump-puts-a-function-before-its-key`). `pg_depend` now lists that key, and `testFunctionsGoOutAndComeBack` failed without it.

**Test.** `MovingDataTest.testRulesMeanTheSameAfterADump` and `testAuditedRelationsComeBackFromADump` failed without the fix. The doubled operator was seen to fail in its case alone.

**Cost.** A dump plans each bound body, once for each state of the catalog. A first version planned them all for each function, and 200 functions then took 18 to 26 s on a busy machine.

**A literal with two types.** Planning reports types by a literal's text, so `'03/04/2024'` as a date and as a text could not be told apart, and all of that definition's times were dumped as typed. `SharedLiterals` now plans the text again with another number of trailing spaces in each mention. If that does not plan, as when `GROUP BY` repeats an expression, it tries divisions of the mentions into two sets. Carrying positions through Calcite would be exact, but touches every place that reads a literal. Two views in `testRulesMeanTheSameAfterADump` failed without the fix.

A mention that `IN` or `BETWEEN` reads as two types is now repeated for each comparison. The view `once` in that test failed without it.

**Left.** A literal stays as typed if a simple `CASE` or `BETWEEN SYMMETRIC` reads one mention as time and as text, or if it has over eight mentions of which `GROUP BY` repeats some.
