# Two statements that PostgreSQL rejects were answered without one of their clauses

**Found by** a run of PostgreSQL 15's suite, in which each statement that only Geoquilt answers was read.

**How it showed.** `CASE WHEN c THEN generate_series(1, 3) ELSE 0 END` gave three rows also where `c` is false, and so would `ST_Subdivide` in such a branch. `COALESCE` did likewise. A column with two defaults, or a default and a generation expression, kept one of them without a word.

**Cause.** Set-returning functions are computed before the rest of a select list, wherever they stand in it. Each clause of a column replaced the one before.

**Fix.** They get 0A000 and 42601, as in PostgreSQL.

**Cost.** A stored view with such a `CASE` now fails, and must move the function into `FROM`.

**Test.** Three entries of the transcript `guards.sql`, and three of `sequences.sql`, failed without the fix.

## The others

The reference server crashed in `rangefuncs`, on a statement that is newer than it, so the suite ran in two parts, and the rest of that script did not run. 207 statements were answered, a few of them in both parts.
Most make or maintain an index, a tablespace, a storage option, a setting or a comment on a constraint, which mean nothing here. The rest are queries that PostgreSQL forbids but that have one plain meaning, such as `COPY` of a view, `count() OVER ()` or a recursive reference in an outer join. Refusing those would break programs and mend no answer.
Three new full joins differed silently. The suite's own expected rows are Geoquilt's for the one that I looked up, and the other two follow from their few values, so the reference was wrong.
