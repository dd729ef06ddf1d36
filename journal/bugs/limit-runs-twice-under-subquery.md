# A LIMIT ran twice, and took other rows

**Shown by** `limit-runs-twice-under-subquery`: a count of ten rows that each have a partner was 0.

**Found by** the review of 2ac506ec.

**Cause** `DependentJoin` runs the enclosing query again, and could strip a limit from only some shapes of plan. `NOT IN`, and `IN` as a value, ran
their subquery twice in the same way: for the matches, and for its NULLs.

**Fix** If what it runs again is not repeatable, the translator makes that query anew with limits that go by the logical order, as for a CTE that is
used twice. The subquery of such a comparison is made so at once; with `random()` it runs only once, in a plan without hashing.

**Test** `RepeatedLimitsTest`.

**Cost** Such a limit reads all its input. `NOT IN` a subquery with `random()` compares all pairs. Not measured.

**Attacked.** Limits under `IN`, `NOT IN` and correlated set operations held. `any_value` in a CTE that is used twice still went by the order of arrival; where a plan runs twice it is now
the mode, which keeps each group's distinct values (cost not measured). `RepeatedLimitsTest` has the case.
