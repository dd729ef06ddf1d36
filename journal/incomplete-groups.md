# Incomplete groups, and the four marked tests of placement

**Problem.** Four tests of placement are marked as known bugs, and [an earlier entry](measured-work.md#the-marked-tests-of-placement) expected incomplete groups to mend three. **All four are still marked.**

## What was built

55fd1377, on the branch `keep/incomplete-groups`, keeps a group that loses its mirror in the smallest of three zones. Mirrors of other groups in that zone stand in for two or three shards each. It is about 60 lines, and applies from eight groups on.

| counts of plans | |
|---|---|
| `repair-copies-too-much` | passes at its limit of 2 |
| one of 33 workers in three zones is lost | copies under 1.01 of what it held; the fullest worker holds under 1.35 of the mean; its return restores the layout exactly |
| `ShardMovesTest.testManyStepsDoNotWearTheLayoutOut`, three zones | **fails**, with 21 sets of replicas at step 60 where 20 are allowed |

No group is incomplete at that step. Two spares have kept scattered shards of a dissolved group, as they may today, and the path there has changed. A price on each new set of replicas broke three other cases, by the sets and the borders.

It was not landed for that failure, and for a cost that was not measured. The two mirrors that are left would be asked for ever different subsets of their shards. A rollup is kept for one range of rows, and a late load's segment spans the region, so they might never get rollups of those.
On 96 machines such segments made `land_use` cost 29 ms a task in place of 0.65. Spares have the same fault, in fewer variants. Rollups that are kept for each shard would remove it, and should come first.

## The other three, on paper

- **`growth-copies-too-much` pulls against a test that passes.** If 32 workers form eleven groups, the 33rd costs one share. But then losing two of 32 must dissolve a group, to stay within two sets of a fresh layout, and that copies at least 2.5 times what they held; the limit is 2.
  Both hold only if two spares share about three quarters of a region that is made of one piece from every group. That region would be ten islands.
- **`work-is-not-equal`** needs all 30 mirrors relieved by two spares, which makes about 30 sets of replicas in place of 21. It would trade 7% of a disk for more variants of every task. With 400 workers one spare changes the mean by a quarter of a percent.
- **`placement-cuts-too-many-shapes`** asks six regions to cut a quarter of what twenty ranges cut. Borders grow with the square root of the number of regions, so about half is the limit without halos. Rims now complete those shapes at run time, which the test does not count.

## The figures of release 0.5

These are counts of plans at 715b0486, from the marked tests themselves at their full sizes. No limit was changed, and nothing was tried.

| test | figure | limit | what it would take |
|---|--:|--:|---|
| `work-is-not-equal`: the fullest of 32 workers over the mean | 1.075 | 1.07 | Ten groups give 1.067 if regions are exactly equal, so either spares relieve every mirror, or regions are levelled to 0.3% |
| `growth-copies-too-much`: shares that the 33rd worker copies | 7.6 | 2 | A region of islands, as above. The paper figure of 2 leaves out what the other regions pass on when they level |
| `repair-copies-too-much`: copied over held, for three pairs | 2.01, 2.14, 2.18 | 2 | Incomplete groups, after rollups for each shard |
| `placement-cuts-too-many-shapes`: parcels cut at 60 workers | 0.700% | 0.656% | Not dealing out cities, which evens the work of a large cluster |
| the same at 20 workers | 0.283% | 0.164% | Stored halos, which rims replaced |
