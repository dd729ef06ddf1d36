# A rolling upgrade from 0.3.0 failed large writes

**Shown by** the case `rolling-upgrade-fails-large-writes`: a write by the workers got XX001 beside a coordinator of the new build.

**Found by** an independent test of upgrades.

**Cause.** The fixes had changed messages between nodes, but the build still called itself 0.3.0. The manual lets releases of one series be mixed.

**Fix.** The release is 0.4.0, and the protocol between nodes has a new number, so nodes of the two refuse each other. Keeping the old messages readable lost, since old workers would go on making the mistakes that this release mends.

**Test.** No test of the suite runs two releases. The case said `BUG` before the change.

**Cost.** The upgrade needs a stop of all nodes.
