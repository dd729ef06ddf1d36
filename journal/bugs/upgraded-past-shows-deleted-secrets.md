# After an upgrade, the past showed deleted secrets

**Found by** an independent test of rights.

**How it showed.** Under release 0.3.0, an administrator named a snapshot, deleted a rare nest, and only then granted the table. After the upgrade the grantee still read the nest in the snapshot.

**Cause.** That release recorded no changes of rights. `PastTable.wasReadable` took the lack of a record for proof that the rights were as old as the version.

**Fix.** Each root of the catalog has `rights_since`, the version since which every commit has recorded them. Before that version, rows that are gone are only for the table's owner.
A root without the field counts from its own version, so the migration has nothing to rewrite.

**Test.** `UpgradedPastTest`. Without the fix the grantee's query succeeded.

**Cost.** A role that could always read the table also gets 42501 for such an old version, if rows have changed since. Its owner can copy the version into a table.
