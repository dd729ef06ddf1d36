# A limit counted the hidden rows

**Found by** an independent test of this release's fixes. No release had it.

**How it showed.** A reader under a policy gave a page a subquery that fails for one visible row, and searched for the `LIMIT` at which it began to fail. That gave the table's true size to within 25 rows.

**Cause.** The [fix for subqueries beyond a limit](subquery-runs-for-rows-beyond-the-limit.md) chose by the table's size whether the limit goes first. It did so while translating, before the optimiser's door rounds the counts of concealed tables.

**Fix.** A concealed table counts as large there, so the limit goes first, as in PostgreSQL.

**Cost.** A page of 100 to 20,000 rows of a small table under a policy does without join indexes.

**Test.** `PagesUnderAPolicyTest` failed without the fix.
