# A worker that had no room for a single row showed as up

**Mended.** An independent test of full disks found it at 7e613a31. A worker of `up` with a tenth of its small disk free refused every row, but showed as `up` and without a sickness.

**Cause.** On a disk that the catalog may share, writes leave an eighth free. The disk's checker did not know that, and waited for a hundredth.

**Fix.** The checker uses the higher of the two limits. Room that unfinished files will give back still counts as free.

**Test.** `DiskCheckerTest.testDiskWithOnlyTheSparedRoomIsSick`. Without the fix the disk had no sickness.

**Cost.** Such a worker now loses its tiles like any other whose disk stays full.
