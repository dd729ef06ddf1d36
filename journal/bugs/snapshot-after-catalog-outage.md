# An idle transaction lost its snapshot after an outage of the catalog

**Shown by** `snapshot-after-catalog-outage`: well after all coordinators had come back, a table was truncated, and an older transaction got 58000.

**Found by** the review of 2ac506ec.

**Cause.** The gateway had given its session up, but the restarted servers kept it for ten seconds more. The gateway wrote its pins into the entry that the old session owned, and they vanished with it.

**Fix.** `CatalogEntries.putEphemeral`: the first write in a session deletes the entry and creates it again, in one transaction.

**Test.** `PinsAcrossSessionsTest`.

**Cost.** None.

**Attacked.** Someone who did not write the fix read it beside the other entries that end with a session, and found nothing. A transaction that has written still loses its lease in such an outage, and fails with 58000.
