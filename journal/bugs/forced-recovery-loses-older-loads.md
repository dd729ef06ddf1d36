# A forced recovery lost loads that every coordinator had held

**Shown by** `forced-recovery-loses-older-loads`: a load was merged with a later one while a coordinator was down. After a recovery from that coordinator's copy, the first load gave 58000, and then the workers had no segment at all.

**Found by** the review of 2ac506ec.

**Cause.** Garbage collection knew the nodes' pins, but not that a lagging copy of the catalog still named the merge's sources. After the recovery it took the merged part for an aborted write's.

**Fix.** `CopyPins`: twice a second each coordinator pins the version that its own disk has synced, and all later ones. If it is away and behind for five seconds, the leader closes that span at the head. The span stays until
the coordinator is back or replaced. A limit of time would only have put the loss off; the limit is one of space, to the versions of a few seconds.

A recovery also records the ids that it skips, and parts with those are never deleted.

What a copy is sent when it returns is [pinned by the leader](resumed-copy-is-not-pinned.md). Not covered: a directory restored from a backup, of which the cluster knows nothing.

**Test.** `ForcedRecoveryTest`, `CopyPinsTest`.

**Cost.** Garbage is deleted up to a second later. While a coordinator is down, what was dropped, merged or moved since it left keeps its space. Each coordinator writes to the catalog up to twice a second while versions are made; not measured.
A new note, `copies`.

**Attacked.** Someone who did not write the fix killed a coordinator, then deleted, truncated, dropped and altered, loaded for a minute, and drained all three workers to new ones. A recovery from that copy, without the old workers, gave every earlier row.
The same attack found that [the catalog grew meanwhile](absent-coordinator-keeps-every-layout.md), and that [some lost loads' rows were deleted](forced-recovery-deletes-a-lost-load.md).
