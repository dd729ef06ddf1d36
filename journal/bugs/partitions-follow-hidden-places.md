# A window's partitions came in the order of their places

**Found by** following a lead of an independent test of rights.

**How it showed.** After `count(*) OVER (PARTITION BY geom)`, a `LIMIT` or a later `row_number()` in a blurring view or a stored query followed the places. So did the stored rows, if the key was an integer computed from the place.

**Cause.** A window function puts rows into the order of its partitions.

**Fix.** In such a query, the keys of a partition that come from a shape are left out of that order (`GroupOrder.ofPartitions`).

**Test.** Three of the four rows of `HiddenOrderTest.testPartitionsDoNotFollowHiddenPlaces` failed without the fix.

**Cost.** None.
