# A function whose body is a query could not be a key

**Found by** the list of known faults of 7e613a31.

**How it showed.** `SELECT f(k), count(*) ... GROUP BY f(k)` failed with 42803.

**Cause.** Each call becomes a subquery. Inlining, parsing and validation all number things inside it, so two equal calls gave unequal trees.

**Fix.** An inlined call's alias depends on the call alone, and two scalar subqueries with the same tokens are equal (`WrittenCall`). Restarting the numbers in each subquery lost, since those of `USING` must be unique in a statement.

**Test.** All five cases of `QueryFunctionsTest.testKeyCanBeSelectedFilteredAndSorted` failed with 42803 without the fix.

**Cost.** None.

**Then** an independent test of the fix found false NULLs under grouping sets, where there had been an error. A key in double brackets had other tokens, and `GROUPING` finds its key by the converted expression, which each mention got anew.
The second had always been wrong for plain subqueries. Equal subqueries of a grouping now share one conversion. Calls that differ only in a qualifier are refused beside grouping sets, and other spellings of one key may still be taken for two. `testGroupingSetsShareAKey` failed in all three cases without this.

The case `functions-and-views.sql` has a block of this name.
