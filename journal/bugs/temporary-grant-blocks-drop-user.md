# A temporary table kept a user from being dropped

**Found by** an independent test of the fixes of rights.

**How it showed.** After any user's grant on a temporary table, `DROP USER` of the grantee failed even after `DROP OWNED`.

**Cause.** This came with the [check of references to roles](../references-to-roles.md). It counted temporary objects, so that a temporary view would not read as a namesake of its owner. `DROP OWNED` does not reach those.

**Fix.** The commit of the drop removes the role from temporary objects, and gives those that it owned to their session's user.

**Test.** `NamesakeTest.testTemporaryObjectsNeitherKeepARoleNorPassToItsNamesake` failed without the fix. It replaces a test that demanded the refusal.

**Cost.** None was measured or is expected.
