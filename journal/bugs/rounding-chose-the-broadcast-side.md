# Rounding chose which table a cross join broadcasts

**Mended.** `SmallHeapsTest` failed once because a query that should have run out of memory was answered.

The first guess was that 96 MB now only just fitted into a heap of 256 MiB. But smaller broadcasts failed, and one with `b.id < 1150` passed, having exchanged 1.5 MB.
`EXPLAIN` showed the other table being broadcast for 1150, 1151 and 1180, and not for 1149, 1160 or 1200.

A join without an equality or a spatial condition costs `20 * a * b` in one order and `20 * b * a` in the other. These differ in the last bit, and the estimates come from a random sample.
So the larger table was broadcast by chance, which at full scale would have been 4 billion points. A later root now wins only if it is cheaper by more than rounding.

The cost then still counted rows and not bytes, which was [another bug](broadcast-counts-rows-not-bytes.md).
