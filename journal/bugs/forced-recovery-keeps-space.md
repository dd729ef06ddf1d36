# Rows from just before a forced recovery kept their space for good

**Mended** for all rows that the surviving catalog has committed. The others stay until an administrator gives them up.

**Shown by** `faults/check --seed 4401 --upgrade-from`, in its last episode: 180 s after all tables were dropped, five workers still had 470 files of 159 parts. P55 says that dropped tables give their space back.
Their ids are all from the last half minute before the run's two forced recoveries.

**Found by** the author, in that run.

**Cause.** A history that was given up may have committed any part whose write was open when the two parted, and its copy of the catalog may be found again. So the ids from that of the oldest open write on are never collected.
That range also has parts which the surviving history committed, and may drop.

**Fix.** `PartsInDoubt` records the parts of that range which this history has committed, and those are collected like any other. The recovery records the ones that the logs list. The controller adds those that it finds in workers' layers, since a trimmed log no longer names them.
To delete the whole range would bring back the loss of a last copy.

**Test.** `CopyPinsTest.aPartThatOutlivedAForcedRecoveryCanBeCollected` failed without the fix.

**Cost.** The catalog has one more small entry. A load that was aborted during the fault cannot be told from one that only the missing copy committed, so its parts still stay, like the rows in `abandoned/`.

## The parts of loads that were open

The surviving catalog is the same whether the missing copy committed such a load or not, so no rule can delete its parts without risking the only copy of acknowledged rows. They failed `faults/check` whenever a forced recovery met an open load.

| option | |
|---|---|
| Free them once every coordinator is back | One that is back with an empty directory says nothing of its old disk, which may still be found. Not built |
| Free them with their table | The drop belongs to the surviving history. In the other one the table lives on. Not built |
| Move them to `abandoned/` | That frees no byte, and would only hide them from the check. Not built |
| **`CALL system.forget_lost_commits()`** | built |

The procedure records how many forced recoveries there have been, and their ids are then collected like any others. A later recovery keeps its own parts again, and so does a coordinator that is still away.

**Tests.** `CopyPinsTest.testPartOfAnAbortedLoadStaysUntilTheLostCommitsOfItsRecoveryAreForgotten`, and the end of `ForcedRecoveryTest.theRowsThatALaggingCopyNamesAreKeptAndSoAreThoseOfTheLostLoads`, in which the files go and the table stays whole.
