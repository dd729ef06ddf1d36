# A salvage gave rows the ids of archived ones

**Mended.** An independent test of the mending by sectors found it. One bad sector among a merged file's row ids was "mended", all replicas counted as healthy, and a later `UPDATE` doubled 2,000 rows.

**Cause.** Lost ids are inferred from files with the same rows, by position. Two merged files counted as such if their headers were equal, and a layer's archive has the header of its live rows. The result was stored under new checksums.
The same mistake had two more forms. A giant that another file of the table lacked was taken to have no fragments at that file's keys. And a lost version was read from any file, though a load's has none, and an appended table's has others.

**Fix.** Only the files of one part are known to have the same rows. A merged file that seems alike, by its header and a sample of its rows, serves only in the rebuild that must reproduce the damaged file's own checksums. Versions come only from the same storage's merged files.

Marking archives in the footer lost. Two replicas' live files also differ when they were merged under different horizons, or from an appended table that only one had purged, and no file of release 0.3 would have the mark.

**Test.** `MergedSalvageTest` damages the ids, the versions and the fragments of a file beside its archive. Without the fix, rows got wrong ids, a giant lost its fragments, and the search for a version threw.

**Cost.** A merged file gets its lost ids back only if all the rest of it can be rebuilt too. Otherwise the keys of those rows come from other replicas.
