# A restore left out the ceilings of a role

**Shown by** a backup with `ALTER ROLE ALL SET geoquilt.memory_limit`, restored into a cluster where `ALL` had a `statement_timeout`. It exited with 0 and said nothing, and the restored users had no limit.

**Found by** an independent test of the operator's tools.

**Cause.** A role that had any parameter was passed over whole, as a user that exists is.

**Fix.** `ALL` and the built-in roles get each parameter that they lack. Users that exist stay as they are. Every parameter that is left out, and differs, is named.

**Test.** `FaithfulRestoreTest.aRoleGetsTheParametersThatItLacks`.

**Cost.** One more query in a restore.

**Attacked** by an independent test, at 9072ce14. Restored backups of 0e6dd529, 2ac506ec and this build into a cluster that had some of their roles' parameters, and a backup of 0.1, which has none. The missing ones came back, and the one that was left out was named.
