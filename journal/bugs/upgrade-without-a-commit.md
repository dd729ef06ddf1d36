# An upgrade that changed no name made no commit

**Seen.** The case [foreign-segment-of-release-0.1](foreign-segment-of-release-0.1.md) gave a wrong answer again, every time, as soon as tables had [change logs](../versioned-segments.md).
Once, on a busy machine, another upgraded table had no up-to-date replica.

**Cause.** The parts of an earlier format are read as pending, and the upgrade's commit turns them into changes. But `Catalog.update` skips a commit that changes nothing,
and a catalog with no key, serial column or view needs no new name. Until some other commit came, its logs listed no part. So the workers had nothing to vote on.
Garbage collection goes by the same lists, which is the likely cause of the second symptom, and would be a loss of all rows. A test has since confirmed it: see below.

**Wrong guess.** I first blamed a race, in which peers had merged a part away before they were asked for its digest. A log line showed that nobody was asked at all.
That race [was possible too](foreign-segment-of-0.1-is-believed.md).

**Why the tests missed it.** Both stored catalogs have keys and views, so their upgrades always commit.

**Fix.** A version of an earlier format is always followed by a commit. `CatalogMigrationTest.testPlainTablesGetChangeLogs` upgrades a catalog with one plain table.
Garbage collection also spares the pending parts of such a version. Without that, `LateDiscardTest.testPartsStayWhileTheUpgradeHasYetToCommit` saw it order the deletion of all the table's rows.
