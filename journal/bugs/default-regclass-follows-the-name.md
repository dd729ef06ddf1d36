# A default's regclass followed the name

**Found by** a review of the [early binding of views and policies](temporary-table-changes-a-policy.md).

**How it showed.** With `DEFAULT 'plots'::regclass`, renaming `plots` and making another changed the default. A temporary table of that name changed a check.

**Cause.** Defaults and checks were stored as text, and the name was looked up at each write.

**Fix.** `RuleConstants` stores the table's OID in the constant, and the catalogs and backups show its present name. A backup lists such a table first, so that a restore binds it again. `DROP` of that table needs `CASCADE`, which drops the rule.
A dependency in the catalog lost: tables could then depend on each other in circles, which the dump, history and `restore_table` do not expect.

**Test.** Four tests of `RuleConstantsTest`, and `RestoredBindingsTest.testRestoredDefaultAndCheckAreBoundToTheRestoredTable`, failed without the fix.

**Cost.** Each `DROP` looks through the rules of all tables.

**Three later fixes.**

- A restore ends its definitions with `system.bind_restored`, since a rule may name a view over its own table, or close a circle of tables. No order of the dump can serve those.
- A lasting table's rule that names a temporary table gets 0A000, as one that names a temporary sequence does. PostgreSQL drops such a rule when the session ends. Doing so here lost, because a crashed gateway's tables live for an hour, and a backup would have to leave the rule out.
- A coordinator binds the names that release 0.3 stored when it starts, in one commit, and makes none if there are no such names. A step of the migration would have missed the directories that 0.4 has upgraded already. The author's search path is unknown, so a bare name is bound if it means one relation in the table's schema and public or, failing that, one in all schemas.

`RestoredBindingsTest.testRestoredDefaultsAreBoundToAViewAndInACircle` and two tests of `RuleConstantsTest` failed without these.

A default that also calls a sequence was passed over, for fear of taking the sequence's old name for a table's. But such a default holds its sequences by oid, so it is now bound too. `testStartOfACoordinatorBindsTheNamesOfAnEarlierRelease` failed without that.

**Left.** A name of release 0.3 stays a name if two schemas could be meant, since that release did not store its author's search path. `system.restore_table` of a version from before the upgrade brings the name back until a coordinator next starts.
A `DROP` that commits beside the making of such a rule leaves it a number that means no table.
