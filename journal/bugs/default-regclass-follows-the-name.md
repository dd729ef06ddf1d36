# A default's regclass followed the name

**Found by** a review of the [early binding of views and policies](temporary-table-changes-a-policy.md).

**How it showed.** With `DEFAULT 'plots'::regclass`, renaming `plots` and making another changed the default. A temporary table of that name changed a check.

**Cause.** Defaults and checks were stored as text, and the name was looked up at each write.

**Fix.** `RuleConstants` stores the table's OID in the constant, and the catalogs and backups show its present name. A backup lists such a table first, so that a restore binds it again. `DROP` of that table needs `CASCADE`, which drops the rule.
A dependency in the catalog lost: tables could then depend on each other in circles, which the dump, history and `restore_table` do not expect.

**Test.** Four tests of `RuleConstantsTest`, and `RestoredBindingsTest.testRestoredDefaultAndCheckAreBoundToTheRestoredTable`, failed without the fix.

**Cost.** Each `DROP` looks through the rules of all tables.

**Left.** A rule that an earlier release stored keeps its name until it is stated again, since that name meant what each writer's search path said. So does one that names a temporary table from a lasting one, and a restored one that names a later view or closes a circle of tables.
A `DROP` that commits beside the making of such a rule leaves it a number that means no table.
