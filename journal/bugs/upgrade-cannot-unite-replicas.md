# After an upgrade, replicas that had missed different loads could not complete each other

**Mended.** An independent test of upgrades found it at 7e613a31. Under release 0.2, two workers each missed another load, and the third lost its disk. Release 0.2 mends that. After an upgrade, the table stayed at 58000, and so did all loads.

**Cause.** The upgrade makes one change of all a table's parts. A peer could give only whole changes, and neither had this one.

**Fix.** As its last resort, a repair fetches the single parts of the listed changes that it still lacks, and checks their nonces. A change is then whole as soon as each of its parts is on some worker, whatever made it.
Making one change of each part in the upgrade would need a version for each, and would not help a cluster that is upgraded already.

**Test.** `SegmentFetchTest.testReplicasWithDifferentPartsOfOneChangeCompleteEachOther`. Without the fix, the first worker could read no row after the copies.

**Cost.** While rows are lost everywhere, each round of repair asks each peer once more for each missing part.
