# The runs of an export told a reader how many rows a policy hides

**Found by** reading, in [the check of pins and parts](../check-of-pins-and-parts.md). No release had it.

**Cause.** Since 7192c524, a statement that reads a table with hidden rows was [exported in runs](../exports-in-runs.md) too, because runs do not show in the rows.
But each run is a line of `system.queries`, and a result is cut beforehand if it should have eight times the stored rows of its other tables.
In its case, a reader joins more and more rows of an open table with a guarded one. She sees 10 of its 1,437 rows, and 15 exports tell her that it has about 1,432.

Places did not leak in three trials. A view or a grant of columns that hides the place is sorted behind a barrier, and got no runs. A policy's barrier keeps a reader's conditions from the columns' statistics.

**Fix.** Such a statement gets no runs, as in release 0.4.

| option | why not |
|---|---|
| List a result's runs as one query | Where an error falls among the rows would still show them |
| Size the runs without the tables' counts | Only a sort on the workers has a budget, and the optimiser chooses that by the same counts |

**Test.** `ExportInRunsTest.testRunsGiveTheRowsOfOneSort` demanded runs for the role with a policy, and now demands that it has none.

**Cost.** For such a role, a join that multiplies its rows is again sorted whole before its first row is sent.
