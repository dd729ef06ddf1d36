# The alias of a function in FROM meant the wrong thing

**Shown by** No case; seen beside PostgreSQL. With `unnest(x) t(n)`, `json_agg(t)` gave `[{"n":1}]` for `[1]`. In a subquery over `jsonb_array_elements(x) e`, the name `value` was
read from the enclosing query, and `SELECT *` called it `e`. `(array)[2:3][1]` gave an element, where PostgreSQL sees two dimensions.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** A function's value had one name. In PostgreSQL the alias means the value itself, whatever its column is called.

**Fix** The columns have PostgreSQL's names, and the alias of a function of plain values means its only column. A second subscript is refused (0A000).

**Test** The transcript `rows.sql`, and `TranscriptsTest.refusesWhatItMightAnswerOtherwise`.

**Cost** As in PostgreSQL, `jsonb_array_elements(x) e` no longer has a column `e.e`, also in the text of an earlier view.

**Attacked** by an independent test, at 9db9cf50. About 50 uses of a function's alias, with ordinality, column names, outer joins, groups and subqueries, gave PostgreSQL's answers or errors, or needed functions that are lacking; views of 2ac506ec that use e.e or a second subscript fail after the upgrade, as the file says of the first.
