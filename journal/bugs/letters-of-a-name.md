# A name had letters beyond ASCII

**Shown by** No case; as `letters-of-a-name`. `'É'::name ~* 'é'` was true, and is false in PostgreSQL, where a `name` has the collation "C". So it was with the classes of a regular expression, with `ILIKE ANY`, and with `upper`, `lower`,
`initcap` and `ILIKE` of a text that a subquery, a view, or constants alone, made from a name. The author found the same of comments, by trying.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Neither a column nor a constant carried a collation, and the regular expressions knew only Unicode's letters.

**Fix** `NameCollation` derives the collation of each expression as it is typed, through subqueries, joins, groups, windows, set operations and views. Each function that sees letters has a variant for ASCII.
Of 1,377 statements that cross 29 uses with 47 sources, 734 had differed from PostgreSQL, and then 3: the recursive one below, and two that fail for [another reason](../../docs/sql.md#known-differences).

**Second fix** A stored column had no place for a collation: one that `CREATE TABLE AS` or a materialised view makes of a name's text, and a recursive query's, whose rows are held as a table.
`Column` now says whether it has "C". The catalog stores that, a backup writes it as `COLLATE "C"`, `LIKE` and `RENAME` keep it, and `ALTER COLUMN ... TYPE` clears it. Retries and `system.append` compare columns without it.
The parser leaves `COLLATE "C"` out of the tree, so `SelectNames` puts a mark around each output that it reaches, and a view keeps it too.

**Test** The transcript `letters`, and in `SmallAnswersTest`, `aNameHasOnlyAsciiLettersEverywhere` and `aDefinitionKeepsTheCollationOfAColumn`.

**Cost** `COLLATE "default"` now makes an expression, as in PostgreSQL, so `ORDER BY` cannot put it after an output's alias. Planning time was not measured.
The catalog's columns have a new field. A table that an earlier build made does not have it, and sees Unicode's letters as before.

**Attacked** by an independent test, at 9db9cf50. Upper, lower and ILIKE of expressions with relname were PostgreSQL's, but current_user and current_schema do not count as names (that was before the fix above was widened).

**Attacked** by an independent test, at e8c06345. Over 60 further sources of text in four uses, and 22 statements, saw letters as PostgreSQL does or were refused, but for the elements of a `name[]`, which is documented to be a `text[]`.

**Attacked** by an independent test, at 12a2db0a. About 100 statements, an upgrade from 0e6dd529 with six labelled retries, a backup and restore, `system.append` and `load --writers` showed no regression. A materialised view of an earlier build stays without the collation after a refresh, and `CREATE OR REPLACE VIEW` may change a column's, which PostgreSQL refuses.
