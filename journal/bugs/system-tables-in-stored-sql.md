# Stored SQL reached the wrong system tables

**Found by** a reading of the code during an independent test of rights.

**How it showed.** A later table `public.pg_roles` stood in for the catalog in a policy. A user's view of `system.definitions` got the password verifiers when an administrator read it.

**Cause.** A policy looked each unqualified name up in `public` first. System tables asked only who ran the statement.

**Fix.** Such a name in a policy means the catalog. An administrator is refused the audit and the definitions through another's view.

**Test.** `ProtectedObjectsTest.aLaterTableDoesNotStandInForAPolicysCatalog` and `aUsersViewIsNotGivenTheVerifiersOfItsReader` both failed on release 0.3.

**Cost.** None was measured or is expected.
