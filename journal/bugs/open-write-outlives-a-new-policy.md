# A loader's open write outlived a new policy

**Found by** an independent test of the first fixes of rights.

**How it showed.** A loader's uncommitted row in the table of wardens was committed after a policy began to read that table.

**Cause.** Only the statement checked the loader's limits.

**Fix.** The commit checks them again, against the latest version.

**Test.** `ProtectedObjectsTest.aLoadersOpenWriteDoesNotOutliveANewPolicy` committed without the fix.

**Cost.** None was measured or is expected.
