# The header called a cluster with a dead worker healthy

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** A reader under a policy saw "0 tiles, all replicas healthy". The administrator's header turned green while a worker was down. A user with only grants always saw a red "permission denied", and nobody saw views in the list.

**Cause.** The header judged by tiles alone, and took hidden tiles and figures for zero. Every error of the survey counted as the cluster's. The list kept only what stores rows.

**Fix.** The header names workers that are down, and leaves out what its user may not see. Views are listed, but cannot be ticked, since their extent and reference system are unknown.

**Test.** Without the fix, `PageHeaderTest` got each of those three texts, and `PageMapTest.testViewsAreListed` found no view.

**Cost.** None.
