# A script that is sent again can remove the rows of its own load (open)

**Shown by** `SET label; INSERT INTO a VALUES (-1); DELETE FROM a WHERE n > 0; UPDATE a SET n = -n`, sent twice as separate transactions: the load is passed over, and the `DELETE` takes its row. Found by the author of [the fix for later labels](resent-script-with-a-later-label-loses-rows.md), by reading.

**Cause** Steps after the load have no label. Nothing tells them from the new work of a session that has retried a load.

**Tried** Sparing a retry's own tables too, if it copies rows. That refused an ordinary `DROP` of the table after a true retry (`ParallelWritesTest`), and does not reach this script. Refusing every removal after every retry would, but it refuses more such work, and was not tried.
A whole fix must record the later steps under keys, as those before the load are, and know where a script ends.

**Test** `ResentScriptsTest.norFromTheTableThatItOnlyAddsTo`, an expected failure.
