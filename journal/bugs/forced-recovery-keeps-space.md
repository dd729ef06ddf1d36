# Rows from just before a forced recovery keep their space for good (open)

**Shown by** `faults/check --seed 4401 --upgrade-from`, in its last episode: 180 s after all tables were dropped, five workers still had 470 files of 159 parts. P55 says that dropped tables give their space back.
Their ids are all from the last half minute before the run's two forced recoveries.

**Found by** the author, in that run.

**Cause.** A history that was given up may have committed any part whose write was open when the two parted, and its copy of the catalog may be found again. So the ids from that of the oldest open write on are never collected.
That range also has parts which the surviving history committed, and may drop.

**Fix.** None was made. A recovery could record which of those parts it knows. But a load that was aborted then cannot be told from one that only the missing copy committed, so some space must stay, and that episode would still fail after a forced recovery.
The check is unchanged. To delete all of them would bring back the loss of a last copy.

**Test.** `CopyPinsTest.aPartThatOutlivedAForcedRecoveryCanBeCollected`, an expected failure.

**Cost.** That space. No answer changes.
