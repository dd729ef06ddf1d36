# Files of release 0.3 could not be mended by sectors

**Mended.** The gap was noted when the mending by sectors came back. Two such files with many bad sectors in one block could not mend each other, and a large table that no longer changes is never merged again.

**Cause.** Releases 0.1 and 0.3 wrote no checksums of sectors.

**Fix.** The scrub writes each such file again once it has found it sound, with the same bytes and the table behind them. The copy takes the file's place only if that is still there, so a discarded part does not come back.
A file that is damaged before the scrub reaches it still depends on the vote. A table in a file of its own lost, since peers would need a second call to read it, and it could outlive its segment.

**Test.** `SectorSalvageTest.testScrubGivesFilesOfEarlierReleasesTheirSectorChecksums`. Without the fix the file stayed as it was.

**Cost.** After the upgrade each worker writes its files once, at 8 MiB a second, and only while four times a file's size is free. The join indexes of those files are built again.
