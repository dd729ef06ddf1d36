# A name has letters beyond ASCII in some places (open)

**Shown by** No case; as `letters-of-a-name`. `'É'::name ~* 'é'` is true, and false in PostgreSQL, where a `name` has the collation "C". So it is with the classes of a regular expression, with `ILIKE ANY`, and with `upper`, `lower`,
`initcap` and `ILIKE` of a text that a subquery, or constants alone, made from a name.

**Cause** Neither a column nor a constant carries a collation, and the regular expressions know only Unicode's letters.

**Tried** [Following the name within an expression](small-silent-differences.md) mended the four functions. To refuse the rest would fail every search of the catalogs by a pattern, as tools make them, once one table has such a name.

**Test** `SmallAnswersTest.aNameHasOnlyAsciiLettersEverywhere`, which is expected to fail.
