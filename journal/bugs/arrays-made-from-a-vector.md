# An array that was made from `indkey` could start at 1

**Shown by** No case; found by an independent test of the fixes, as `arrays-made-from-a-vector`. `indkey::int2[]` counts from 0 in PostgreSQL. Here it counted from 1 once it was a subquery's column,
as did `indkey || x`, a table's copy and the binary form of `indkey`. A cast was printed without its bounds, and equalled an array that starts at 1.

**Cause** No array's value has a lower bound. `ZeroBasedArrays` tells one that starts at 0 by its type, or by the cast in the same expression.

**Fix** A first mend followed a column back to the cast, through `FROM`, `WITH` and views. Now `ArrayBounds` derives where every array starts, as it is typed, also through `LATERAL`, scalar subqueries, aggregates and set operations.
What would need the bound in the value is refused (0A000): `||`, `CASE` and their like, rows that start differently, a comparison with an ordinary array, printing a cast, and storing. The binary form of `indkey` says 0.

**Test** In `SmallAnswersTest`: `anArrayKeepsTheBoundsOfAVector`, `soDoesOneThatIsPassedOn`, `whatNeedsTheBoundsInAValueIsRefused` and `aVectorIsStoredOnlyAsASlice`.

**Cost** Of 1,350 statements that cross 25 arrays with 6 sources and 9 uses, 736 are refused, and 83 of those had been answered as in PostgreSQL. None that both answer differs. `CREATE TABLE AS TABLE pg_index` is refused too,
and so is the refresh of such a materialised view. The catalog queries in JDBC, GDAL, SQLAlchemy and QGIS only subscript, search, unnest or print `indkey` itself. Planning time was not measured.

**Attacked** by an independent test, at 5926286a. About 25 statements with casts, joins, groups, windows and ordinary arrays showed no regression. A cast by way of `text` still counted from 1, and is now refused.

**Then** `vector-in-a-subquery-of-where`, found by an independent test of this fix: `WHERE conkey IN (SELECT indkey::int2[] ...)` still found a row that PostgreSQL does not, since a condition's subquery is planned as a join and was never shown to `ArrayBounds`.
It is now, and is refused. `json_build_object` of a cast, which the fix had begun to refuse, is answered again. Both are cases of the tests above. `coalesce`, `array_remove`, `row_to_json` and `json_agg` of a cast stay refused.

**Attacked** by an independent test, at 12a2db0a. In about 100 statements, the usual catalog queries for keys and indexes still worked, but `WHERE conkey IN (SELECT indkey::int2[] ...)` and its like were neither refused nor right, as before the fix (`vector-in-a-subquery-of-where`). JSON of a cast, and `coalesce` or `array_remove` under ANY or unnest, had been right and are refused.

**Attacked** by an independent test, at 9072ce14. Eleven conditions with subqueries over ordinary arrays and `indkey` gave PostgreSQL's answers after the check of conditions was added.

**Attacked** by an independent test, at 66c424be. 36 statements, nearly all with a subquery in `WHERE`, `ON` or `HAVING`, were run beside PostgreSQL and 0e6dd529. Six wrong answers are now refused, and nothing that had been right has changed.
