# A backup overwrote another after an empty page of a listing

**Found by** an independent test of backups.

**How it showed.** A store answered a listing with an empty page that was not the last, as S3's manual allows. The second backup took the prefix for empty, and overwrote the first.

**Cause.** Three pieces of code listed objects, and two of them read only one page.

**Fix.** `S3Listing` is the only one. The conditional claim of the prefix would now stop this too.
Two relatives are mended with it. A reply to a range that was shorter than asked was taken for the object's end, so `restore --check` called a sound backup damaged; now the reply's own range decides. And `--since` did not notice that an earlier link had lost its data; the backup's own check now does.

**Cost.** None beyond that check.

**Test.** `TrueOutcomesTest.testEmptyPageOfAListingDoesNotHideAnExport`, `testShortRepliesToRangesAreNoDamage` and `testBackupFailsIfAnEarlierLinkHasLostItsRows` failed without the fixes.
