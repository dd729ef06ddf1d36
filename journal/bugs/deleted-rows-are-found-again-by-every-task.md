# Every task worked out the deleted rows again, unstoppably

**Shown by** `deleted-rows-are-found-again-by-every-task`: a count of 108 points took 1.6 s of CPU, every time, after 100 `DELETE`s. And `deleted-rows-wedge-a-worker`: that work outlived its timeout, and the worker stopped being ready.

**Cause.** Each pair of a segment and a segment of tombstones had a bitmap as long as the segment, in the evicting cache. Every task needed them all, so once they did not fit it made them again, walking all the tombstones even for a segment of one row, and passing no checkpoint.

**Fix.** `DeleteVectors` keeps a segment's last two whole vectors for as long as the segment lives, and makes a new one from one that it extends. A pair is cached as row numbers, found by walking the smaller side. Those loops, and those for absent and straying rows, poll the checkpoint.

**Test.** `DeleteVectorsTest`.

**Cost.** Up to two bits for each row of a segment with deleted rows, outside the cache's budget.

**Attacked.** Someone who did not write the fix compared counts, sums and a join with a model after each of over 50 `DELETE`s from points, polygons and giants, while a fifth worker joined and all coordinators were killed three times: none differed.

**Run again.** The fault test on tables larger than memory, with its recorded seed 50511, 4 million rows and 1,500 s, passed its one run on 7b1d4435, on four cores that the test suite shared for most of that time:
33 episodes, 75 faults and 4,597 answers. Its slowest join took 44 s, where the failed run had 232 s, and the slowest healing 75 s.
