# Sampling noise alone changed the weights of tiles

**Shown by** its test: on 24 workers, two samples of the same rows gave the drift `WEIGHTS`.

**Found by** the audit of changed tests, since the test had been shrunk to six workers.

**Cause.** Weights were compared in runs of eight tiles. With more tiles, each run had fewer sampled keys, and so more noise.

**Fix.** A run is long enough to have 512 keys on average.

**Test.** `PlacementTest.testSamplingNoiseDoesNotChangeTheWeights` has its 24 workers again, and failed without the fix.

**Cost.** None.
