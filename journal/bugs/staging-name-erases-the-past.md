# A rename erased a table's past

**Found by** a reading of the history.

**How it showed.** A loader renamed an administrator's table to `incoming_` and twelve hexadecimal digits, and appended it to another. Its earlier versions then gave 72000.

**Cause.** History does not keep the rows of an appended staging table, and knew one by its last name.

**Fix.** A table that has had another name in the kept history is no staging table.

**Test.** `AsOfTest.testTableThatIsRenamedLikeAStagingTableKeepsItsPast` failed without the fix.

**Cost.** None.
