# One bad block in each replica lost the part

**Shown by** `different-bad-blocks`: one flipped bit in each of three files, in different blocks, gave 58000 for good.

**Cause.** A bad block condemns its file, and repair copied only from sound files.

**Fix.** `Salvage` asks the peers for the bad blocks by position and checksum, which mends equal files wherever their damage lies. Files that cover different keys have no blocks in common; of those it keeps the key ranges that need no bad block, and repair joins the replicas' ranges. Rows are still lost if they need a bad block in every replica and no two of the files are equal.

**Test.** `DamageTest.replicasWithDifferentBadBlocksMendEachOther`, `SalvageTest.theKeysThatNeedNoBadBlockAreKeptAndRight`.

**Cost.** A new call between workers. Nothing while a sound copy exists; the time of a salvage was not measured.

**Open:** `different-bad-blocks-in-unequal-files`. With more than three workers a part's files differ, and one block can hold a whole field of many rows. So rows are lost although each of their values has a good copy somewhere.
Mending that means reading the peers' corrupt files field by field, which has not been tried. The files are kept. `SalvageTest.unequalFilesWithBadBlocksInDifferentFieldsMendEachOther` is the expected failure.
By the code, nothing is salvaged either if the footer is bad in every replica.

**Attacked.** Someone who did not write the fix flipped one bit in every large file of five workers, on one of them in the footer: no answer was wrong and a table without shapes came back, but those of points, polygons and giants gave 58000, which is the open case above.
