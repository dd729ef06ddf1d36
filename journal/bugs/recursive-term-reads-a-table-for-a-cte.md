# A recursive term read a table in place of a WITH query

**Shown by** No case; seen beside PostgreSQL. `WITH RECURSIVE r AS (WITH c AS (...) SELECT ... UNION ALL SELECT ... FROM r, c)` gave 49 rows for 3, where there is a table `c`, and otherwise 42P01.

**Cause** The text is cut at its last `UNION`, and the inner `WITH` went only with the first term.

**Fix** A recursive term that reads such a query is refused (0A000), with the hint to define it beside the recursive one.

**Test** `TranscriptsTest.refusesWhatItMightAnswerOtherwise`; `scopes.sql` has one that only the first term reads.

**Cost** None.
