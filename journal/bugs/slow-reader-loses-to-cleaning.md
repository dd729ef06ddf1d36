# A slow reader of the catalog lost to its cleaning

**Found by** the check of the promises. `geoquilt up` restarted a gateway beside a feed, and failed with "the snapshot was cleaned up while it was read". `status` reads the catalog in the same way.

**Cause.** `Catalog.latest` read the head and then its chunks, without a pin. A feed uses up the 64 spare versions in under 4 s, which a cold process on a busy machine can take.

**Fix.** After that failure it reads under a pin. Trying again without one would not help a reader that is slower than the cleaning, and pinning always would cost every node's polls a write.

**Test.** `SlowReaderTest`.
