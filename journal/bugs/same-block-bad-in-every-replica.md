# One flipped bit in the same block of each replica lost a table

**Mended.** It was a known limit of release 0.3, which an independent test reproduced at 7e613a31. Each of three replicas had one flipped bit, 4 KiB apart in one block. Every byte had two sound copies, but the table stayed at 58000. Release 0.2 mended that.

**Cause.** ed50ce7a removed the checksums of sectors and the vote, with their tests, when local merges made the replicas' files unequal. That was a mistake. A sector's checksum belongs to one file, and values are matched by row id, so neither needs equal files.

**Fix.** All of it is back as release 0.2 had it: [the sectors and the votes](two-bad-copies-cannot-vote.md), and [the piecing together of long values](long-value-is-not-mended-by-sectors.md). It now also serves merged segments and [damaged records of the log](damaged-log-is-deleted.md).
Files of release 0.3 have no checksums of sectors, and rely on the vote and on [a splice](two-bad-copies-cannot-mend.md) until a merge or a copy rewrites them. Letting the scrub rewrite them was not built: it would write every worker's whole disk again, and discard its join indexes.

**Test.** `SectorSalvageTest`, `LongValueSalvageTest`, `SoundSectorsTest` and `UpgradeTest.damagedFilesOfTheFirstReleaseMendEachOther` are the deleted tests with their original damage, and `SalvageTest` has its own back.
Without the fix, the first two got back too few keys in every case that expects all. `SoundSectorsTest` failed too.

**Cost.** Files grow by 0.8%, and by 64 KiB at most. Writing computes a second checksum, whose time was not measured.
