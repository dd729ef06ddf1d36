# Stored rows were numbered by their hidden places

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** After `INSERT ... SELECT` of blurred rows, neighbouring serial numbers were 0.08 times as far apart as by chance.

**Cause.** A scan gives rows along the curve of their places, and a write numbered them as they came.

**Still open.** The fix below is 4e924d75, and was taken back. With it, `save_a_join` in `ScalingLawTest` ran 32 workers out of their shared 4 GiB in three runs of three, so saving the main join failed.
A second attempt must number the rows without a sort that holds them all. Until then `HiddenOrderTest` is expected to fail.

**Fix that was tried.** `INSERT ... SELECT`, `CREATE TABLE AS` and a refresh sort by the query's logical order whenever they read a table with places, and call `nextval` after that sort. Sparing copies that keep the true places lost: such a copy may be blurred later, and its numbers stay.

**Test.** The last seven rows of `HiddenOrderTest` failed without the fix.

**Cost.** In one run on a busy machine, with three workers on four cores, a plain copy of 1.5 million points took 5.2 s in place of 1.8 s. Storing a join, a grouping and nearest neighbours took as long as before.
