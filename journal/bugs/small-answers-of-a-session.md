# Three more small answers

**Shown by** No case. `Find_SRID` of an unknown column was NULL, so `ST_SetSRID` with it made every shape NULL. `current_schemas(true)` lacked `pg_temp_1`, so a catalog query by it missed
temporary tables. A view on top of 16 others could be made, but not read (54001); backups and restores kept it and were not harmed.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The first was a plain look-up. The second was a constant. `CREATE VIEW` checked its query, which is one level less deep than the view.

**Fix** `Find_SRID` fails, the schema is listed, and `CREATE VIEW` describes the view itself.

**Test** `SmallAnswersTest`.

**Cost** None.

**Attacked.** Someone who did not write the fix tried `Find_SRID` in a branch that is not taken and with other types of argument, and the schemas under other search paths. `pg_temp_1` stays listed after the only temporary table was rolled back, where it is empty.
