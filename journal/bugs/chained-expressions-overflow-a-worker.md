# Chained expressions overflowed a worker's stack

**Shown by** a query of 7 kB, with 25 `WITH` items that each add 1 to the last 120 times: XX000, from a `StackOverflowError` on a worker. Such an error in a class's initialiser would [stop the node](stack-overflow-breaks-gateway-for-good.md).
With 5,000 levels, the gateway was still encoding the plan 50 s after its timeout.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Merging projections puts one expression into the next. `PlanLimits` bounded the nodes of the result, but not its depth.

**Fix.** An expression has at most 2,000 levels, and a task's thread has a stack of 8 MiB, like a session's.

**Test.** `HostileSqlTest.theLevelsOfChainedExpressionsAddUp`.

**Cost.** A deeper expression gets 54001. Long lists of `OR`, `AND`, `IN` or `WHEN` are one level.

**Attacked.** Chains of 760, 1,960 and 2,800 levels of 15 kinds of expression, and one of 1,960 in joins, windows, sorts, a `DELETE` and `EXPLAIN`, overflowed no stack. Ten kinds of long list, nine of them of 3,000 items, gave PostgreSQL's answers.
Only 1,960 nested `ROW`s were slow, and their timeout ended them.
