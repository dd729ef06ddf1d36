# A commit before the record of a forced recovery took a lost version's number

**Found by** a reading of [the fix that makes versions leap](../versions-and-times.md).

**How it showed.** A client that was waiting for the catalog committed as soon as the forced coordinator's server ran. Its version followed the last one on the disk, which clients may have known with other rows.

**Cause.** The coordinator records the loss through the same door as every client, a moment after that door opens.

**Fix.** While it leads, a forced coordinator's server takes commits only from the coordinator's own session, until the leap is made. Others are told that they lost a race, and try again.
Starting the leap from the version on the disk lost. With three copies that is known only after the election, and the workers would still take the early commit for one that both histories have. A gate without an exception lost too, since a migration commits before the loss can be recorded.

**Cost.** Loads wait a moment longer after a forced start. A coordinator that was not forced, and leads forced ones, has no such gate.

**Test.** `PowerLossTest.testNoOtherCommitPrecedesTheLeapOfAForcedRecovery`. Its first form changed nothing, so it only read the catalog, and failed by chance with the fix in place.
It now commits a table. Without the fix it failed in 12 of 25 runs, and with it in none of 50.
