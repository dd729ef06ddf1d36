# Two copies with one flipped bit each could not be salvaged

**Shown by** five workers, one with its files cut in half and the others with one flipped bit in each: a table stayed at 58000. The test shows the same with files of one block.

**Cause.** A file without its footer has no vote. Where the other two had the same values in bad blocks, each flipped bit was a tie, and the peer always won it, right or wrong.

**Fix.** `TieBreaks` has the file written once for each way of settling up to four ties, until its checksums agree.

**Test.** `RandomSalvageTest.theChecksumsSettleATiedVote`. In four more rounds of that damage on a real cluster, with other bits, every row came back.

**Cost.** Up to 16 attempts in place of one, and so up to 16 chances in 2^32 that a wrong one passes. Only rows without a sound copy pay; the time was not measured.

**What remains** is `wide-damage-in-every-replica`, shown by `RandomSalvageTest.aFileWithoutItsFooterSettlesManyTies`. More ties need the third vote, and only the footer says where a file's
values lie and how they are packed. That would take a second copy of the footer, in a new format, and would not help the files that exist. Bad row ids have no vote either.
