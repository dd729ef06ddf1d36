# Temporary views stopped all definitions

**Found by** an independent test of rights.

**How it showed.** A user without a role made temporary views of long constants. Every `CREATE TABLE` in the cluster then failed with 54000.

**Cause.** The quota for definitions, and their rate, had no share for each user.

**Fix.** A user who is no loader can grow one owner's definitions to 2 million characters, and cannot use the last quarter of the quota or the second half of the rate's burst. The commit checks this, so open transactions cannot add up past it. Large changes of rights count against the rate too, since history now keeps them.

**Test.** `ProtectedObjectsTest.oneUserCannotTakeAllRoomForDefinitions` got no error without the fix.

**Cost.** Such a user's new definition sums the sizes of all relations.
