# An undropped table kept grants that another schema had guarded

**Found by** an independent test of the operator's tools.

**How it showed.** A table was moved to a private schema, granted to `PUBLIC` there, and dropped. `restore_table` put it into its earlier schema with that grant, and everybody could read it.

**Cause.** The schema came from the restored version, and the grants from the table's end. Nobody had approved that pair.

**Fix.** A table that was dropped in another schema comes back without grants, with a warning.

**Test.** `RestoreTargetsTest.testGrantsThatAnotherSchemaGuardedDoNotComeBack`. Without the fix the analyst read the table.

**Cost.** Its owner must grant it again.
