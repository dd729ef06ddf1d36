# An administrator's `DROP` took the wrong temporary table

**Shown by** `drop-of-anothers-temporary-table-takes-the-wrong-one`, found by an independent test of the fixes. `DROP TABLE pg_temp_..._sightings_in_reserves_2026` dropped that session's table for 2025.
Such a `DROP` also succeeded under that session's view, which then read a lasting table of the same name.

**Cause** A name is cut to 63 bytes, most of which are the prefix, and the first table that fitted was taken. `DependentViews` looked for the stored name in the view's text, and so took the view for a false reader.

**Fix** A name that fits several is refused (0A000), and the hint gives each as `pg_temp_` and its id, which `DROP` takes too. A temporary table's views are not doubted.

**Test** `TemporaryTablesTest.aNameThatIsCutShortDropsNoOtherTable` and `itsViewHoldsItAgainstAnAdministratorToo`.

**Cost** That refusal.

**Attacked** by an independent test, at e78dc49d. Drops by id, by a loader, of the wrong kind, under views and of a name beyond ASCII did right, and no table can be named like an id; but once one of two tables whose names are cut alike is gone, `DROP TABLE IF EXISTS` of its name takes the other.
