# A restore left out a view that read a parameter

**Shown by** `restore-leaves-out-a-working-view`: the view was gone, and the materialised one on it was a table.

**Cause** The backup's session lacked the parameter, and took the error for the view's.

**Fix** A missing parameter does not make a view broken, and a view is restored without planning it. Those that earlier backups call broken are tried, with missing parameters as NULL (`DescribingEnvironment`).

**Test** `FaithfulRestoreTest.definitionsMayReadAParameterThatOtherSessionsLack`, `EarlierBackupTest.viewsAreMadeInAnOrderThatWorksOrAreLeftOut`.

**Cost** None. An earlier backup has no query for such a materialised view, which stays a table.
