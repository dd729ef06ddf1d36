# A lost shuffle file drew random() anew

**Shown by** No case; the test below had 3,902 groups for 3,900.

**Cause** A broadcast counts as repeatable, since it is computed once. But beside a left side that proved small, it ran in place at the gateway, and
that plan could later go to a worker as the lineage of a shuffle file.

**Fix** `StageLauncher.inFiles` first collects the rows of such a plan if it is not deterministic.

**Test** `ExchangesTest.whatTheGatewayDrewIsNotDrawnAgainForALostFile`.

**Cost** The gateway holds those rows, as it does those of any plan with a gather.

**Attacked.** Someone who did not write the fix found by reading that the test for chance did not look into a spatial join. A broadcast that runs in place now stays marked as one, and its rows are always collected. Joins with `random()` on either side, under unions and groupings, kept their counts while workers were killed.
