# JSON-FG's time was lost beside a property of that name

**Found by** an independent test of files.

**How it showed.** The load exited with 0, and had only the property.

**Cause.** Both went into one map.

**Fix.** It becomes `feature_time`, as an id becomes `feature_id`.

**Test.** `FaithfulValuesTest.testTimeOfJsonFgIsKeptBesideAPropertyOfItsName` failed without the fix.

**Cost.** None.
