# An outer column was read from an inner relation

**Shown by** `correlated-cte-reads-wrong-row`: counts of 0 for 3, 2 and 1. `outer-column-hidden-by-inner-alias`: wrong rows for `public.site.id`,
42703 for a bare name, and XX000 in a lateral subquery.

**Found by** the review of 2ac506ec.

**Cause** A correlated name was qualified by its alias, and that text was looked up again in each query around the place of use. The parser dropped a
column's schema.

**Fix** `OuterNames` binds the name to its relation where it is written, and `OuterColumn` is captured until a query has that very relation. A name
with a schema means only a table without an alias. Three more ways to the wrong relation were closed: an `ON` after a comma and a lateral relation saw
the relations before the comma; a name that a relation had twice was looked for further out; and so was one that a lateral relation read from before
its bracketed join, which is now refused.

**Test** The transcript `scopes.sql`.

**Cost** None known.

**Attacked.** About a hundred outer references, to every kind of item in `FROM`, gave PostgreSQL's rows or an error that they had given before. So did PostgreSQL's own `subselect`, `with` and `join`, in which no answer differed.
