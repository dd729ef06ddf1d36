# A swap of schemas left a load behind

**Found by** an independent test of the core, by reading.

**How it showed.** A block rebuilt a table in a second schema, and swapped the schemas by renaming them. A row that was acknowledged meanwhile stayed in the old schema, and went when that was dropped.

**Cause.** The [guard of a copied table that is renamed](copy-swapped-by-rename-loses-a-load.md) compared the oid of the table's schema, which a renaming keeps.

**Fix.** `WriteSet.guardIfRenamed` compares the schema's name too.

**Cost.** Such a swap gets 40001 beside a feed. As in PostgreSQL, renaming a schema waits for no writer, so one that is still open commits into the old schema afterwards.

**Test.** `CopiesOfThePastTest`, whose renaming of a schema failed without the fix.
