# Reading parameters outlived a timeout

**Shown by** a Bind message with a binary array of 200,000 numerics, each of the least weight: under a `statement_timeout` of 200 ms it had no answer after a minute.
And a binary `time` of -1 microsecond, or of more than a day, was silently taken for another time. Found by the author of the [last such fix](keys-in-brackets-outlive-a-timeout.md), as a further trigger.

**Cause** Parameters were decoded outside any checkpoint. A time was read modulo the length of a day.

**Fix** They are decoded under the session's checkpoint. A time outside its day gets 22008, as in PostgreSQL.

**Test** `MessageOrderTest.readingParametersCanBeStopped` and `aTimeBeyondItsDayIsRefused`.

**Cost** A Bind message with parameters registers with the watchdog once; not measured.

**Attacked** by an independent test, at 9db9cf50. Huge text and binary parameters stopped within 0.7 s under a timeout of 0.5 s, and at once on a cancel, aborting their transaction; no stale timeout or cancel hit a later Bind, and binary times, also in arrays, were refused just beyond both ends of the day.
