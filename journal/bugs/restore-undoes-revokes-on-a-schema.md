# A restore gave back revoked rights on a schema in use

**Found by** an independent test of the operator's tools.

**How it showed.** An analyst's `USAGE` and default privileges in a schema were revoked after a backup. `restore --snapshot` gave both back, and she read every table that was made there afterwards.

**Cause.** Without `--table`, a restore ran the rights of every schema, also of those that the cluster had.

**Fix.** A schema that exists gets the backup's rights only in a full restore, and only if it holds no table or view. That is how `public` gets them in a new cluster. What is left out is named.
Giving rights only to the roles that the restore makes lost, because a second attempt would find them made, and leave their rights out.

**Test.** `RestoredSchemasTest`. Without the fix the rights came back in all four cases.

**Cost.** After a restore into a schema that is in use, the administrator must run the named statements that are wanted.
