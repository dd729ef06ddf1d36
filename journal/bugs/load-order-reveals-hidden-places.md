# Stored rows were numbered by their hidden places

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** After `INSERT ... SELECT` of blurred rows, neighbouring serial numbers were 0.08 times as far apart as by chance.

**Cause.** A scan gives rows along the curve of their places, and a write numbered them as they came.

**Fix.** `INSERT ... SELECT`, `CREATE TABLE AS` and a refresh sort by the query's logical order whenever they read a table with places, and call `nextval` after that sort. Sparing copies that keep the true places lost: such a copy may be blurred later, and its numbers stay.

**The first attempt was taken back.** With 4e924d75, `save_a_join` in `ScalingLawTest` ran 32 workers out of their shared 4 GiB. The guess then was that no sort of all rows could fit. A heap histogram showed something else:
of 3.7 GB, 1.9 GB were JTS objects for 17 million points, which the shuffle had made of their coordinates. A shuffle now keeps points as coordinates, as the sort did already, and the same save peaks at 2.6 GB.
A secret permutation of the row ids would need no sort. It lost because serial numbers would need a second one, and a copied track would lose the order that PostgreSQL keeps.

**Test.** The last seven rows of `HiddenOrderTest` failed without the fix.

**Cost.** In one run on a busy machine, with three workers on four cores, a plain copy of 1.5 million points took 5.2 s in place of 1.8 s. Storing a join, a grouping and nearest neighbours took as long as before.
A large saved join is now shuffled once: for `save_a_join` with 17 million rows on 32 workers, the busiest node exchanges 84 MiB in place of 0.1 MiB, and reserves 620 MiB in place of 50 to 100 MiB. The sort spills if it must.
