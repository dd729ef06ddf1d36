# Different keys shared a lock

**Found by** an independent test of the new locks, before their release.

**How it showed.** Two blocks inserted different keys of type `bytea` or `int[]`. One waited for the other, and one got 40P01.

**Cause.** Locks took the hashes of `KeyFilter`, which was allowed to err and used Java's 32-bit `hashCode` for such types.

**Fix.** Every type gets a hash of 64 bits.

**Test.** `LockWaitsTest.testKeysWithOneJavaHashCodeShareNoLock`, which failed without the fix.

**Cost.** None.
