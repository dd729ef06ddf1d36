# A load's digest gave a hidden place away

**Found by** an independent test of the fixes of rights.

**How it showed.** A bound reader tried each place of a blurred cell against the digest of a file of one row, and found the nest in seconds.

**Cause.** `system.loads` showed every digest, and the labels of a bulk load's shares hold one too.

**Fix.** Both are hidden wherever the load's count is. A salt lost, since a command must keep its digest from one release and machine to the next.

**Test.** `HiddenCountsTest.testLoadsHideTheDigestsOfOthersFromABoundReader` failed without the fix.

**Cost.** None was measured. A writer can still learn by 42710 whether a guessed label of a share exists, at one statement for each guess.
