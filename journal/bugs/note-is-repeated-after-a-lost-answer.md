# A note in the catalog was repeated over a later one

**Found by** reading.

**How it showed.** Only in a unit test. One `system.throttle` whose answer was lost could undo a later one.

**Cause.** `CatalogEntries.put` repeated a blind overwrite.

**Fix.** It writes on the revision that it has read, and ends once that revision is gone.

**Test.** `CatalogTest.testNoteWhoseAnswerIsLostIsNotRepeatedOverALaterOne` failed without the fix.

**Cost.** Each note takes one more write and a read.
