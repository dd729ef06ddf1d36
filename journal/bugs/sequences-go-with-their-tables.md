# Sequences went with their tables

**Shown by** `sequences-go-with-their-tables`, found by an independent test of definitions. After `ALTER TABLE log RENAME TO log_2026`, a new `log` with `DEFAULT nextval('log_id_seq')` repeated the archive's ids. A sequence of `CREATE SEQUENCE` started again when its table was dropped and made anew. After a rename, `setval('log_id_seq', n)` moved the counter of the new `log`, and in PostgreSQL that of the old one.

**Cause** No sequence was stored. Its name was derived from its table's present name.

**Fix** A rule of the table keeps the name, and whether the table owns the sequence, if either is unusual. `NamedSequences` goes by that. A sequence that outlives its column leaves its last number in `KeptSequences`.
Two tables still cannot share one (0A000). Sequences as objects of their own lost: each would be a definition that labels, listings and rights must know of.
A first fix had refused only the rotation of a table that still had its key `log_pkey`. That rule stays for tables that earlier releases renamed, of which nothing else is known.

**Test** `DefinitionsTest.aSequenceOutlivesATableThatDoesNotOwnIt`, `aSequenceThatIsGivenUpCountsOn` and `aRenamedTableKeepsTheNameOfItsSequence`.

**Cost** A new rule and a new note in the catalog. A backup writes the rule as a storage parameter, which earlier releases refuse. Speed: not measured.

**Limits** The number is that at the `DROP`, and not at its commit. Only the last 1,000 are kept, and none is in a backup. Tables of earlier releases own their sequences.
An `OWNED BY` that comes before the default, as in a dump, is not kept, so such a table's successor counts on unless it has a `CREATE SEQUENCE` without `IF NOT EXISTS`.

**Attacked** by an independent test, at fe7e0a75, who found three regressions (`sequence-names-break-what-worked`). `ALTER TABLE IF EXISTS` passed over the rename of a sequence; `CREATE SEQUENCE` counted as a new step of a script that was sent again;
and `pg_get_serial_sequence` in `setval` could not tell `road.seg_id` from `road_seg.id`. All are mended: `setvalFindsTheCounterThatIsMeant` and `aScriptThatCreatesASequenceCanBeSentAgain`.
A rebuild that names the sequence while the renamed table still has it is refused now also without a key. The rename of a sequence that no column has forgets its number.
These two, and the numbers that no backup has, are open as `sequences-without-a-table`, with two expected failures in `DefinitionsTest`; none shows the backup. They need sequences as objects of their own, which was not tried.

**Attacked** by an independent test, at 9072ce14. Compared about 40 histories with PostGIS and 0e6dd529, and tried ogr2ogr, pg_dump scripts, labelled scripts cut off at each step, backups, and upgrades from three earlier builds. Three regressions (`sequence-names-break-what-worked`) no longer show at 9072ce14; a rebuild that names the sequence of its renamed table is now refused also without a key.

**Attacked** by an independent test, at 66c424be. `setval` with quoted, qualified and temporary tables, and `ALTER TABLE` of a sequence with a rollback, did as in PostgreSQL. A sequence can be renamed to a table's name, which `regclass` then takes for the sequence (`earlier-label-takes-another-declared-type`).
Only other sequences' names were checked. That rename now gets 42P07, also for a view or a list of PostGIS: `aSequenceCannotTakeTheNameOfARelation`. Cost: not measured.

**Attacked** by an independent test, at 8d1830c9. A swap of tables that renames the sequence still works, and a rename to a table's name, even a temporary one's, gets 42P07. A table can still be created under a sequence's name, which `regclass` then takes for the sequence (`table-takes-a-renamed-sequences-name`).

**Since replaced** by [sequences as relations](../sequences.md), which ends `sequences-without-a-table` and the limits above.
