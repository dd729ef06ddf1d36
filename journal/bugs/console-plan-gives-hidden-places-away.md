# Plan and work gave hidden places away

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** A user under a policy counted nests in a box over hidden ones. The page showed the scan of the concealed table, each worker's time, and 22 tiles where an empty box has 1.

**Cause.** `EXPLAIN` and the system tables each had a rule of their own, and the console had none. Two more leaks of the kind turned up while this was mended. All tables share one tiling, so `EXPLAIN` of an open table counted the tiles around hidden rows. And the console never called `Session.fail`, which takes a hidden key out of an error.

**Fix.** `Disclosure` decides for `EXPLAIN`, the system tables (and so the quilt) and the console. A statement that reads hidden data shows no plan. A role that cannot read every row sees other plans without tiles, workers or costs. Hiding every plan from such a role would have been simpler, but one policy would then take `EXPLAIN` from all analysts. The console's errors go through `Session.fail`.

**Test.** `PagePrivacyTest.testQueryOfHiddenRowsShowsNoPlanOrWork` showed "Tiles: 19 of 286" without the fix. With their parts of the fix taken out, `testPlanOfOpenTableShowsNoTilesOrWorkers` showed the workers, and `testErrorDoesNotNameAHiddenKey` the key.

**Cost.** Such roles lose the progress bar, and the lines `Tiles`, `Workers` and `Exchanged` and the stages' profile in `EXPLAIN`. A statement in the console reads the catalog's head once more, unless an administrator runs it.
