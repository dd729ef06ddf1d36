# A regclass printed as a number

**Shown by** the block `regclass-prints-as-a-number`: `format('%s', 't'::regclass)` was `20052`. And `regclass-from-a-subquery-prints-as-a-number`: so was one that had
passed through a subquery, a view, `CASE` or an array. One that was made from an OID sorted by its name, and was NULL for an index or an unknown OID.

**Found by** the review of 2ac506ec.

**Cause** There was no such type: one that was made from a name was an OID, and one that was made from an OID a text. A first fix had the parser look the name up where it could see both ends.

**Fix** `regclass`, `regtype` and `regnamespace` are types. A value carries its OID and its name (`NamedOid`), so it prints on any node, and is compared as an `oid`. A table keeps only the name,
as text. A view of an earlier build keeps the types that it was made with.

**Test** `OidAliasesTest`, and `CatalogForToolsTest.aRegclassPrintsAsAName`. `CommentsTest` had relied on the order by name, and now asks for it.

**Cost** Such a result column has PostgreSQL's type, and was `oid` or `text`. A new view can have such a column, which an earlier build cannot read. `oid::regclass = 'name'`, which PostgreSQL
rejects, is now rejected too, but for an old view. Speed: not measured.

**Attacked.** Someone who did not write the fix put such values through workers, joins, groups, windows, views, parameters, binary results, exports, a backup and an upgrade. A `UNION` with an `oid` printed numbers, which is mended. A
column that `CREATE TABLE AS` made from one is text, and no longer joined with an `oid`; `=`, `<>` and `IN` now look it up (`SmallAnswersTest.aStoredRegclassJoinsWithAnOid`). `USING` and a cast to `oid` still fail.

Another made 12 views and 2 materialised views of such values on 2ac506ec, and read them after an upgrade and from a backup of each build. Three that use a `regclass` as text, which PostgreSQL rejects, now fail, and `min` of one
gives PostgreSQL's number. A restore names the three and leaves them out. From the earlier backup, which records no types, it also leaves out two views that use such a view's column as text. No table is affected. That is [mended](earlier-views-after-this-release.md).

**Attacked** by an independent test, at 9db9cf50. One join of a text that names no relation with an oid was refused (0A000), where PostgreSQL fails too; nothing else was tried.
