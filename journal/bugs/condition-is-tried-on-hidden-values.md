# A condition was tried on hidden values

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** A condition that was dear only for texts with a guessed beginning met its timeout if a hidden row had such a text.

**Cause.** A scan evaluates a condition on one column for that column's whole dictionary. Errors were swallowed, but time was not. The values of rows that were deleted before a grant were tried too.

**Fix.** In a scan that hides rows, only the innermost barrier's own terms and leakproof ones are tabulated. Others are evaluated for an entry when a visible row first has it. See [one barrier](../one-barrier.md).

**Test.** The three cases of `HiddenValuesTest.testConditionIsNotTriedOnHiddenValues` ran into their limit without the fix.

**Cost.** Such a condition reads its column's ids for each row, where it tested packed lanes.
