# A worker's log trusted a sync after a failed one

**Mended.** It was found by reading `WriteAheadLog`, after the same mistake had shown in the catalog's log.

**Cause.** After a failed sync, Linux keeps the bytes readable, but marks them as written. A replay only synced each file, which then succeeded without writing anything.
So a restarted worker reported rows as stored that a loss of power would take away. No load was acknowledged on that word, but a repair passed the worker over, and a cutover counted it.

**Fix.** A replay writes each sound record over itself, and then syncs. Appending the records to a new file lost, since a start must work on a full disk.

**Test.** `LogReplayFaultsTest.testReplayedRecordsSurviveAPowerLossAfterFailedSyncs` has a disk that behaves so. Without the fix the replayed records were gone after the loss of power.

**Cost.** A start writes its log once more. On a full copy-on-write file system, the replay waits for room.
