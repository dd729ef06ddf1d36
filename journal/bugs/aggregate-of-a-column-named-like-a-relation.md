# An aggregate stayed in a subquery whose relation had its column's name

**Shown by** No case; found beside PostgreSQL, and by whom is not recorded. `SELECT (SELECT max(v) FROM b v WHERE v.id = 1) FROM a` gave a row for each of `a`, and not the one greatest `a.v`.

**Cause** `AggregateLevels` took the innermost query that had a column or a relation of that name. A column of any query goes before a relation.

**Fix** It looks for a relation only if no query has such a column.

**Test** The last statements of the transcript `scopes`.

**Cost** Not measured.

**Attacked** by an independent test, at 9db9cf50. About 20 aggregates of names that are both a column and the alias of a table, subquery, VALUES or function gave PostgreSQL's answers or its 42803.
