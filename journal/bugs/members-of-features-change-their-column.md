# A feature's id changed its column from row to row

**Found by** an independent test of the latest fixes to files.

**How it showed.** In rows without a property `id`, it went into that column, and in others into `feature_id`. So did `time`.

**Cause.** Each feature chose alone.

**Fix.** A feature without the property follows the rest of its file.

**Test.** `FaithfulValuesTest.testOwnIdOfAFeatureHasOneColumnInAllRows` failed without the fix.

**Cost.** A GeoJSON file whose features have an id is parsed once more. That was not measured.
