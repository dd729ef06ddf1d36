# The rows on a hot coordinate counted as cheap

**Shown by** `HardCasesTest.skewedPointsAreSharedEvenlyAndNoneIsExchanged`: in 5 of 32 runs, one of eight workers had over 37,500 of 240,000 points.

**Found by** a run of the whole suite.

**Cause.** Every parcel over that coordinate touches all its slices, and so passed for a giant, whose box is ignored. The slices then cost a fifth less than other tiles, and their workers got more rows. At d1e5b2ee the test had come within 400 points of its limit.

**Fix.** A slice whose depth is not known gets the mean depth of the other tiles.

**Test.** That test, unchanged. In eight runs with the fix, the fullest worker had 32,241 to 33,875 points, against 35,425 to 38,903 without it. No test fails every time without the fix.

**Cost.** None.
