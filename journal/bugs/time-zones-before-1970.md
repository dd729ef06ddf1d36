# Zones had a neighbour's offsets before 1970

**Shown by** `time-zones-before-1970`: Oslo was an hour off in June 1960.

**Cause** Java's copy of the time zone database merges the zones that have agreed since 1970. Debian's keeps their own past, from the file `backzone`.

**Fix** `ZoneHistory` has the offsets of the 95 zones that differed, which were found by comparing every change of every zone in Java's 2026a and
Debian's 2025b. Tijuana and Chisinau differ between those two releases, and keep Java's rules. A refusal would also have hit the many such instants
that were right.

**Test** The transcript `clocks.sql`.

**Cost** A small table in the jar, read when a time before 1971 first meets a named zone.

**Attacked.** Someone who did not write the fix compared all of PostgreSQL's zones at 1,351 instants from 1839 to 2035. `CET`, `EET`, `MET`, `WET`, `EST5EDT` and its three kin had a city's offsets, `WET` until 1996; they are now in the table (`TimeZonesTest.aZoneThatIsNamedForItsRulesIsNoCity`). Tijuana still differs, as said above.
