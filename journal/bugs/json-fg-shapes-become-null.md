# The shapes of a JSON-FG file became NULL

**Shown by** the case `json-fg-shapes-become-null`: the load exited with 0.

**Found by** an independent test of the fixes to files.

**Cause.** Only the member `geometry` was read, and JSON-FG may have the shape in `place` alone.

**Fix.** Such a feature is a bad row, with advice. Reading it would be a new format. A feature's `time` becomes a column.

**Test.** `DeclaredPlacesTest.testPlaceOfJsonFgIsNotLost` failed without the fix.

**Cost.** None.
