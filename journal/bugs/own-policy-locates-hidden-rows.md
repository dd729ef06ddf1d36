# A user's own policy located hidden rows

**Found by** an independent test of the new barrier, before any release had it.

**How it showed.** A user gave her temporary table a policy that always fails, and joined it to the nests. It failed only if a box of the nests reached her square.

**Cause.** `EagerErrors` skipped an innermost guard, since its author may see its table's rows. That says nothing of another table's. The same trust let a group's view be tried on removed values.

**Fix.** Beside another table that hides rows, a guard is tried first like any term. A view is not innermost if rows were removed from before its owner's eyes.

**Test.** The template `trapped` of `TwinDatabasesTest`, and `HiddenValuesTest.testViewOfAGroupIsNotTriedOnRemovedValues`, failed without the fix.

**Cost.** A join of two protected tables scans each whose policy is not leakproof once more, as release 0.5 did.
