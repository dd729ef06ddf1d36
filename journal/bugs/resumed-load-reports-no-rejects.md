# A resumed load reported no rejected rows

**Found by** an independent test of files.

**How it showed.** It said "Set 0 rows aside", though the first attempt had written some.

**Cause.** Only the shares that the process sent were counted.

**Fix.** The rows in the writers' files of rejects are counted.

**Test.** `FaithfulValuesTest.testResumedLoadCountsTheRowsThatWereSetAsideBefore` failed without the fix.

**Cost.** Those files are read once.
