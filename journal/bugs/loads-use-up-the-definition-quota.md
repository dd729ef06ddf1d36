# Appends used up the quota on definitions

**Shown by** `loads-use-up-the-definition-quota`: with a `CHECK` of 15,000 vertices, over 80 of 150 `INSERT`s got 53400, and so did most of another user's.

**Found by** the review of 2ac506ec.

**Cause.** A table's rules were stored with its list of parts, so each load wrote them again, and `DefinitionQuota` charged for that.

**Fix.** Rules of over 4 KiB have a chunk of their own, which versions share. Only a changed definition is charged.

**Test.** `CatalogSpaceTest.loadsNeitherPayForALongDefinitionNorWriteItAgain`.

**Cost.** Format: `Rule.run` and `RuleRun`. An earlier build refuses a catalog that has them, with XX001; this one reads the earlier form.
