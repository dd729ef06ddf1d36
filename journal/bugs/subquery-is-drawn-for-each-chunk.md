# subquery-is-drawn-for-each-chunk

**Symptom.** `DO UPDATE SET import = (SELECT nextval('imports'))` gave a new number to each 65,536 rows. `RETURNING (SELECT random())` likewise had a value for each batch.

**Cause.** Both are planned anew over each chunk of rows, and each plan ran the subquery.

**Fix.** For an upsert, `InitPlans` runs each uncorrelated subquery that is not repeatable once, when the first row conflicts, and gives all plans its rows. `RETURNING` with a subquery has one plan for all rows.
`UPDATE` and `MERGE` have one plan for each list of assignments, and were right.

| option | verdict |
|---|---|
| find the subquery in the finished plan | Not built. Decorrelation takes it apart, so neither its identity nor its shape lasts |
| run it while the statement is first planned, as a volatile `WITH` query is | Not built. It would draw a number even if no row conflicts |
| **replace it in the translator, before decorrelation** | Chosen |

**Cost.** Such an upsert runs one more query. The rows of an `IN` or `ARRAY` count against the user's memory. A statement that runs again after a wait draws again.

**Views and policies.** Their bindings did not inherit the replacement, so a subquery in one was still drawn for each chunk. So was that of a `WITH CHECK`, for each batch of any change or `COPY`.
`InitPlans` now belongs to the statement, and keeps rows for each part that is planned again.

**Test.** `InitPlansTest`.
