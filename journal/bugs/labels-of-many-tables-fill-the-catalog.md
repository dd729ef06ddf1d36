# The records of labelled loads into many tables could fill the catalog for good

**Shown by** reading, and then by the test: a label's record for 100 tables with long names took 26 KB. 2,600 of those are all the room of the smallest coordinator. Records go only when
20,000 later labels have come, and those loads would have got 53400.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** The record had every table's name twice, and is itself stored twice.

**Fix.** It keeps three names, for the message of 42710. The hashes of the statements cover them all. Records of earlier builds stay as they are.

**Test.** `CatalogSpaceTest.theRecordOfALabelDoesNotGrowWithTheNamesOfItsTables`.

**Cost.** That message names three tables at most. A record still has a few bytes for each table's id.

**Attacked.** Someone who did not write the fix retried a load into five tables, which changed nothing. Loads that differed only in the fifth table, lacked the last two, or met a fifth that was made anew got 42710.
