# A recursive term read a table in place of a WITH query

**Shown by** No case; seen beside PostgreSQL. `WITH RECURSIVE r AS (WITH c AS (...) SELECT ... UNION ALL SELECT ... FROM r, c)` gave 49 rows for 3, where there is a table `c`, and otherwise 42P01.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The text is cut at its last `UNION`, and the inner `WITH` went only with the first term.

**Fix** A recursive term that reads such a query is refused (0A000), with the hint to define it beside the recursive one.

**Test** `TranscriptsTest.refusesWhatItMightAnswerOtherwise`; `scopes.sql` has one that only the first term reads.

**Cost** None.

**Attacked** by an independent test, at 9db9cf50. Ten recursions with an inner WITH that hides a table, in brackets, in subqueries and qualified, gave PostgreSQL's rows or an error (0A000, once 42P19), and never the table's.
