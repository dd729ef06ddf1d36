# One bad block in each replica lost the part

**Shown by** `different-bad-blocks`: one flipped bit in each of three files, in different blocks, gave 58000 for good.

**Found by** the review of 2ac506ec.

**Cause.** A bad block condemns its file, and repair copied only from sound files.

**Fix.** `Salvage` reads the peers' files, sound or corrupt, and tries in turn:
1. their blocks by position and checksum, which mends equal files;
2. each value of a bad block from any file that has it in a good one (`SegmentMender`). Rows are matched by id, and a file's bad ids are inferred from the rows that the others show in its keys. A giant is put together from several files' fragments;
3. for the key ranges that still lack a value, a vote among the bad blocks, most of whose bytes are still right. The file is written again, and counts only if every block has its first checksum. That mends files of one block, too.

Repair joins the key ranges that the replicas got back. With only 1, and the ranges that need no bad block, `different-bad-blocks-in-unequal-files` remained: with more than three workers a part's files differ, and one flipped bit in each lost tables of points, polygons and giants.

**Test.** `DamageTest.replicasWithDifferentBadBlocksMendEachOther`, `UnequalReplicasTest`, `SalvageTest`, `RandomSalvageTest`.

**Cost.** Two new calls between workers. Nothing while a sound copy exists; the time of a salvage was not measured. A wrong vote passes a block's checksum once in 2^32 times, as any damage does.
A file whose footer is bad has no checksums to vouch for its values, so it gives only whole blocks to an equal file.

**Attacked.** Someone who did not write the fix damaged every file of five workers, with points, polygons, giants, NULLs and tombstones: by one and three flipped bits, zeroed and random pages, after a drain, and with a kill during the salvage. In six rounds every row came back, and no answer was wrong.
With one worker's files also cut in half, one table of four stayed at 58000. Presumably its two other copies had bad blocks for the same values, which two cannot outvote: see [two-bad-copies-cannot-vote](two-bad-copies-cannot-vote.md).
