# unknown-function-in-from-is-an-unknown-column

**Symptom.** `SELECT s.id FROM nosuch(1) s` gave 42703, where PostgreSQL gives 42883.

**Cause.** Names are resolved before functions, and an unknown function in `FROM` seems to have one column.

**Fix.** When a column is not found, the planner first looks for such a function. The message does not list the types of its arguments, which are not known by then.

**Test.** `SmallDifferencesTest.testUnknownFunctionInFromIsReportedBeforeItsColumns`.
