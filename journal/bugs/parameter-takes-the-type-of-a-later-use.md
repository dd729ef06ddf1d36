# A parameter took the type of a later use

**Shown by** No case. With an untyped `$1`, `SELECT $1::timestamp FROM (SELECT $1::date) d` kept the time of day, which PostgreSQL drops. `UPDATE t SET note = $1 WHERE id = $1`, and a recursive
query that had `$1` twice, failed with 42883. After a Describe, `SELECT $1::numeric, $1 / 2` failed with "cached plan must not change result type".

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Types were inferred from the finished plan, from its top down. That is not PostgreSQL's order, and the plan lacks the steps of a recursion and what was folded away. The columns were
described while the other uses still had types of their own. [An earlier fix](one-parameter-gets-two-types.md) had made every parameter that occurs twice depend on this.

**Fix** The parser ranks the uses as PostgreSQL meets them (`ParameterOrder`), each expression is looked at as it is typed, and the columns are described again with the inferred types.
A use in a `WITH` query that nothing reads still does not count.

**Test** Three in `MessageOrderTest`, from `theUseThatPostgresqlMeetsFirstGivesTheType` on.

**Cost** Such a statement is planned three times when it is first run. Not measured.

**Attacked.** Someone who did not write the fix sent some 55 statements with untyped parameters through libpq, with and without Describe, beside PostgreSQL. [One family failed](later-use-needs-the-type.md).
Two `INSERT`s that PostgreSQL rejects for inconsistent types (42P08) are stored.
