# A LIMIT in a change read all its input

**Found by** an independent test of [the fix](groups-can-follow-hidden-places.md) that caused it.

**How it showed.** A batched `DELETE` went from 0.5 to 6.3 s, and a `LIMIT` over a join from 0.3 to over 12 s.

**Cause.** Every `LIMIT` in an `UPDATE` or `DELETE` picked its rows in the order of loading, so that it would not follow places. That needs all the rows.

**Fix.** That part is taken back. So `UPDATE t SET id = (SELECT ... LIMIT 1)` again picks a row by its place, which `HiddenOrderTest` shows as the known bug `limit-in-an-update-follows-places`.

**Test.** The case in `faults/cases` was not run again.

**Left.** A `LIMIT` in `CREATE TABLE AS` or `INSERT` over a table with places still reads all its input, which is the cost of hiding them.
