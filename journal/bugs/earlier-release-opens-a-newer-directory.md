# Release 0.4 opened the directories of 0.5, and dropped what it did not know

**Found by.** An independent test of upgrades, at 128b8ce3. It also showed as `new-nodes-do-not-wait-for-release-0.4`.

**How it showed.** Release 0.4 served a directory of 0.5, and one `GRANT` there dropped a function's comment for good. A gateway of 0.5 also joined a running cluster of 0.4, and made a table that the old gateways could not read.

**Cause.** Release 0.5 added fields and a type to the catalog, and kept format 4. The schema's own comment allowed that for "a field that earlier ones can do without", but a release that rewrites an entry loses the fields that it does not know. `CatalogMigration` shuts out and waits for only those releases whose format is lower.

**Fix.** This release writes format 5, and any addition now raises the number. The directories of 0.5 stay open to 0.4, which nothing can change any more.

**Test.** `StoredSchemasTest` has a fingerprint of each format's schema: the catalog's messages and type OIDs, and the grammars of the other files. `UpgradeTest.testFifthReleaseIsReadAsItIsAndThenShutOut` opens a directory that 128b8ce3 wrote, and failed with format 4. A change of meaning that leaves schema and grammar as they are is still caught only by the fixtures.

**Cost.** An upgrade from 0.5 stops all nodes at once, and only a backup leads back.
