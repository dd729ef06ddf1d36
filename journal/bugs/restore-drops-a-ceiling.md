# A restore left out the ceilings of a role

**Shown by** a backup with `ALTER ROLE ALL SET geoquilt.memory_limit`, restored into a cluster where `ALL` had a `statement_timeout`. It exited with 0 and said nothing, and the restored users had no limit.

**Found by** the tester of the operator's tools.

**Cause.** A role that had any parameter was passed over whole, as a user that exists is.

**Fix.** `ALL` and the built-in roles get each parameter that they lack. Users that exist stay as they are. Every parameter that is left out, and differs, is named.

**Test.** `FaithfulRestoreTest.aRoleGetsTheParametersThatItLacks`.

**Cost.** One more query in a restore.
