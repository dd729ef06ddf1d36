# A worker kept a part that nothing read

**Mended.** The simulation found it at 8a6586ca, with seed 941691: one part stayed for good after a truncation. Replaying that seed showed that the worker reported the part as used, though no manifest listed it.

**Cause.** A layer in memory had joined the part with some changes that had no rows there. A checkpoint replaces only the layers in memory that it overlaps, and none overlaps those below a floor.
The controller ordered nothing either, since it sees only synced layers. Only a restart freed the part.

**Fix.** Each checkpoint gives up the layers in memory that begin below its floor. They are only a cache of the loads' parts.

**Test.** `LateDiscardTest.testTruncatedPartGoesThoughALayerInMemoryHadIt` failed without the fix.
It pins the steps of that seed, which itself plays otherwise after each change of the simulation. It catches the planted `truncation-keeps-layers-in-memory`.

**Cost.** None was found.
