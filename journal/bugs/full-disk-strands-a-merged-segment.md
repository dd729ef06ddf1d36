# A full disk can strand a merged segment (open)

**Found by** the last independent check of the promises, as a breach of P55.

**How it shows.** If a disk fills between a merge's segment and its list of layers, the segment stays after `DROP TABLE`, until the worker restarts. No row is lost.

**Cause.** `LayerStore.install` keeps the new files if neither list could be written, since a start might find the new one. Nothing deletes them once a later list is written.

**Fix.** None was tried.

**Test.** The case in `faults/cases` shows it. CI does not run it, since it depends on timing.
