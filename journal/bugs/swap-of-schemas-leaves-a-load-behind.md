# A swap of schemas left a load behind

**Found by** an independent test of the core, by reading.

**How it showed.** A block rebuilt a table in a second schema, and swapped the schemas by renaming them. A row that was acknowledged meanwhile stayed in the old schema, and went when that was dropped.

**Cause.** The [guard of a copied table that is renamed](copy-swapped-by-rename-loses-a-load.md) compared the oid of the table's schema, which a renaming keeps.

**Fix.** `WriteSet.guardIfRenamed` compares the schema's name too.

**Cost.** Such a swap gets 40001 beside a feed.

**Test.** `CopiesOfThePastTest`, whose renaming of a schema failed without the fix.

## It came back beside a feed

An independent test of that fix lost 20 of 122 acknowledged rows in 39 swaps. The guard sees only commits before the swap's, and an `INSERT` that was bound before it went into the old table afterwards.
Renaming a schema renames all its tables, so it now takes their locks, as renaming one of them does. It so waits for open writers, which PostgreSQL does not.
`CopiesOfThePastTest.testSwapOfSchemasWaitsForAnOpenWriter` failed without that.
