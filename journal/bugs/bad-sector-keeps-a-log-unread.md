# One unreadable sector kept a whole log file unread

**Mended.** It was found by reading `WriteAheadLog`. A file of up to 4 MiB holds hundreds of small loads, and one bad sector in each replica's file made all of them missing.

**Cause.** A file was read by one call, and waited as a whole if that failed.

**Fix.** `LogReader` finds the bad sectors by bisection. The other records are replayed at once. What is left of a record that touches a bad sector is set aside for the mending by sectors.
The file stays, and is tried again every second at first, and later twice a minute. Each record is handed over once.

**Test.** `LogReplayFaultsTest.testUnreadableSectorWithholdsOnlyItsRecord`. Without the fix no record was replayed.

**Cost.** A file with a sector that never reads again stays for good.
