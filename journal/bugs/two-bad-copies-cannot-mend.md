# Two replicas with different bad sectors in one block could not mend each other

**Mended.** It was a known limit of release 0.3, which an independent test reproduced at 7e613a31. One replica was gone, and the other two had different bad sectors in one block. The table stayed at 58000. So did one whose long text was damaged in all three replicas.

The cause, most of the fix and the cost are those of [one bad block in every replica](same-block-bad-in-every-replica.md).
Two files of release 0.3 have neither checksums of sectors nor a majority. If they are equal, `SectorSplice` takes each run of sectors in which they differ from one or the other, until the block's checksum agrees. It tries at most four runs, so a wrong block passes with a chance of 16 in 2^32 for each pair.

**Test.** `SectorSalvageTest.twoCopiesMendEachOthersBadSectors` and `testTwoEqualFilesWithoutChecksumsOfSectorsAreSpliced`, and `LongValueSalvageTest`. Without the fix, they got back too few keys.
