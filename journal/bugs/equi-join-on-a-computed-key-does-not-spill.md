# An equi-join on a long, computed key did not spill

**Shown by** a self-join of 120,000 rows on `md5(n::text) || repeat(md5(n::text), 20)`, with workers of 256 MiB: 53200, against P40. Found by an independent test of promises.

**Cause.** `HashJoin` counted its right rows, here one number each, but not the keys that it computes from them. It found that they fitted, and then computed all keys at once.

**Fix.** It computes the keys as the rows arrive, and counts those that are no plain column.

**Test.** `SpillingJoinsTest.withKeysThatAreComputedAndLong`.

**Cost.** A join that spills computes the keys of the rows that it had held once more. Not measured.

**Attacked** by an independent test, at f42ae11e. Nine inner, full and anti joins on computed keys of up to 64 KB, with NULLs, skew and an empty side, all answered rightly on a worker of 384 MiB.
