# Following the time zone refused two ordinary uses

**Shown by** `TZ=IST ./geoquilt query 'SELECT now()'`, which failed to log in, and by a window with `RANGE interval '1 day' PRECEDING` over instants, which failed with 0A000 for pgJDBC in nearly any named zone. Neither failed while the zone was ignored.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The driver logs in with its JVM's zone, also under a name that only Java knows. A frame's bound was a fixed number of microseconds.

**Fix** The commands' JVM is in UTC. A `WindowCall` names the zone and the days of each bound, and `FrameBound` corrects for a change of the clocks within them.

**Test** `MachineZoneTest`, `TimeZonesTest.aFrameOfDaysFollowsTheClocks`, `TimeZonesAgainstPostgisTest`.

**Cost** A plan's window has another field; nothing stored changes. Speed: not measured.

**Attacked.** Someone who did not write the fix tried frames of days across the changes in New York and Lord Howe, and pgJDBC in nine zones: all as in PostgreSQL. A third refusal was `TZ` in `to_char`, which had worked for such a client while its zone
was ignored. `ZoneAbbreviations` now has the database's names (`SmallAnswersTest.aZoneHasItsAbbreviation`). At 701 instants they were PostgreSQL's in 553 zones. Fixed offsets are still refused, GMT is shown as UTC, and Tijuana's past is that of Java's rules.

**Attacked** by an independent test, at 9db9cf50. TZ and tz of instants, dates and timestamps from 1800 to 2100 in London, Dublin and a New York written in lower case were PostgreSQL's.
