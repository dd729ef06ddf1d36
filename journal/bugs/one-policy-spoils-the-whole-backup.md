# One broken policy kept every table from being restored

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** An analyst's policy called a function whose inner function she had dropped. `backup` and `restore --check` succeeded, and `restore` brought back nothing.

**Cause.** A whole restore ran every `CREATE POLICY` strictly. Only `--table` passed over a failure, and only for five SQLSTATEs.

**Fix.** Every restore runs grants, policies and the defaults of roles through `DefinitionRunner.runSkippingInvalid`. What the gateway blames on the statement is left out and named, with the reason. A table gets all its policies or none, so it stays closed. Owners, row security and a `REVOKE` from `PUBLIC` are never left out, and forged SQL still stops the restore.
The fix is in the restore, so backups that exist already are mended too. Storing a policy unchecked lost, because its names could later come to mean other objects.

**Test.** `ClosedRestoreTest.testBrokenPolicyClosesOnlyItsTable`. Without the fix the restore failed with `relation "gone" does not exist`.

**Cost.** A sound backup takes one savepoint for all rights, and one for each role. Invalid definitions are found by bisection, so sound ones may run several times.
