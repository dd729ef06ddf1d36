# A full disk could strand a merged segment

**Found by** an independent check of the promises, as a breach of P55.

**How it showed.** If a disk filled between a merge's segment and its list of layers, the segment stayed after `DROP TABLE`, until the worker restarted. No row was lost.

**Cause.** `LayerStore.install` keeps the new files if neither the new list nor the old one could be written, since a start might find the new one. Nothing remembered those files.

**Fix.** The store remembers them. Its periodic maintenance writes the table's list again, and deletes them once that has succeeded.
Deleting them at the table's next list would not do, since a table that is dropped before it has any layer never writes one.

**Test.** `UnlistedSegmentsTest.testMergedSegmentThatNoManifestCouldListIsDeleted` failed without the fix. The case in `faults/cases` depends on timing.

**Cost.** None while lists can be written.
