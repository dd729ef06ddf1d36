# A rollup computed on rows that a policy or a view hides

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** A reader repeated a join whose expression was dear only for a guessed value, and met its timeout if a hidden area had that value.

**Cause.** The cells kept only the part of the policy that cannot fail. The same was then found for a view that joins by place: its barrier was dropped before the workers saw the plan, so the cells left out the view's own filter.

**Fix.** The cells keep all guards, and a barrier over a spatial join stays in the plan that runs. Beside hidden rows, only leakproof terms are lifted out of the cells, whose values may be those of rows deleted since. See [one barrier](../one-barrier.md).

**Test.** Both cases of `HiddenValuesTest.testRollupIsNotBuiltOfHiddenShapes` ran into their limit without the fix. The lifted terms have no test.

**Cost.** An aggregate over a view that hides rows and joins by place makes its pairs, and gets no rollup.
