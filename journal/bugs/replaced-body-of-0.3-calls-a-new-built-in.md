# A replaced body of release 0.3 called a new built-in function

**Found by** an independent test of [the fix for such bodies](upgrade-hides-a-function-that-is-no-rasters.md).

**How it showed.** Under 0.3 a function was replaced by one that calls the user's later `pg_size_pretty`. After the upgrade, and after a restore, its view gave the built-in function's values.

**Cause.** A body without bindings was taken to mean only older functions, but a replaced function keeps its oid.

**Fix.** Age no longer counts. A body without bindings means the user's function. When such a function is added, the bodies that were calling the built-in one get `pg_catalog.` first. Those of the same restore are bound anew, since a backup lists them in the order of their oids.

**Cost.** Creating a function with a built-in name reads all bodies. If release 0.4 or 0.5 got such a function after a body that calls the built-in one and has no other source, that body now calls the user's. The stored data cannot tell the two cases apart, and that one needs a restore or a name of the session's.

**Test.** `ShadowedFunctionsTest.testRestoredBodyCallsALaterFunctionAndAnOlderBodyDoesNot` failed without the fix.
