# Zeros among synced records ended the catalog's log without a word

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A page of zeros in the last log covered a record's length or its last byte. The coordinator started from the records before it, and passed over the acknowledged ones behind. Other coordinators, or nodes that remembered the version, made up for that or noticed it; a single coordinator with new nodes would not.

**Cause.** The check for a torn end saw the later records, and left it to the replay to fail. But ZooKeeper takes such a record for the padding at a log's end, and the tree then fits the digest of the last record that it has read.

**Fix.** `LogFile.tail` says whether a log is clean, torn or damaged, and a damaged one is refused before the replay.

**Cost.** None. A log that has lost its whole end still counts as merely old, as an old disk does.

**Test.** `SyncMarkTest.testZerosAmongSyncedRecordsAreDamage` failed without the fix.
