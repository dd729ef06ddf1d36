# A wrong clock at a start ended all history

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** A coordinator started with a clock two days ahead. A minute after a `DELETE`, the undo failed with 72000.

**Cause.** Expiry was limited to four minutes beyond the next commit in each step, and not by the time that had passed. So one step ended a history whose changes came in a burst. The fault check excused any expiry after a jump of a clock.

**Fix.** Versions expire by the running time of the cluster, which no wall clock touches. The fault check has lost its excuse. See [the design](../versions-and-times.md).

**Test.** `HistoryExpiryTest`, whose seeded test has overlapping controllers with any clocks. Three of its tests failed without the fix.

**Cost.** History does not age while the cluster is down.
