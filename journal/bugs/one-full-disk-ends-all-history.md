# One full disk ended the whole cluster's history

**Mended.** An independent test under faults found it. Another program filled one of four disks for 20 s, and a mistaken `DELETE` could then not be undone. A dead worker would have cost no history.

**Cause.** The controller halved history at each step while any worker was short of space.

**Fix.** History gives way only if some tile would lack its quorum without the workers that are short. A single full worker is sick, and is repaired around. A replica that is down counts as having room, since refused loads can be sent again, and history cannot be brought back.

**Test.** `HealingTest.testHistoryGivesWayOnlyWhenTwoReplicasAreFull` failed without the fix.

**Cost.** A worker with a much smaller disk than the others now fills up and loses its tiles, where history used to make room for it. Workers that share one disk still give history up when that fills.
