# Two bad copies could not be salvaged without the third

**Shown by** five workers, one with its files cut in half and the others with one flipped bit in each: a table stayed at 58000. And `wide-damage-in-every-replica`: the same with
more than a few bad values, such as a bad sector, in the same block of both.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A file without its footer has no vote. A checksum condemned 64 KiB at once, so where the other two had the same values in bad blocks, nothing said which was right.

**Fix.** A file ends in a [checksum for each sector](../../engine/src/main/java/org/geoquilt/storage/format/SectorChecksums.java) of 512 bytes. A salvage trusts the sectors of a bad block that pass, ids
included, and reads each by itself, so it also gets around one that the disk cannot read. Two copies mend each other with no vote unless both have lost the same sector. A file without its footer gives its sectors to an equal one, whose checksums vouch for them.
There, and in the files of earlier builds, `TieBreaks` has the file written once for each way of settling up to four ties, or four bursts of them, until its checksums agree.

**Test.** `RandomSalvageTest`: `theChecksumsSettleATiedVote`, `aFileWithoutItsFooterSettlesManyTies`, `twoCopiesMendEachOthersBadSectors`, `anEqualFileWithoutItsFooterGivesItsSoundSectors` and `filesOfEarlierBuildsVoteWithoutChecksumsOfSectors`; `SoundSectorsTest`.

**Cost.** Files grow by 0.8%, and by 64 KiB at most: beyond 8 MiB the sectors grow, to 4 KiB at 64 MiB and to whole blocks beyond 512 MiB. The format's version stays, since no footer points to the table and an
earlier build reads past it. An earlier file gets one when it is merged or copied. Writing computes a second CRC; that was not measured. Up to 32 attempts are up to 32 chances in 2^32 that a wrong one passes.

**What no salvage can do.** With the third copy gone, or unequal to the others and without the footer that says what its bytes mean, two that are both bad in one sector, and differ there in n separate places, allow 2^n readings, and checksums of c bits leave about 2^(n-c) of them
standing. No checksum that is shorter than the data avoids that. Those rows have lost all three replicas, and stay at 58000 rather than be guessed; the limit of four keeps a wrong guess as unlikely as unnoticed damage.
