# A restore left out a view that read a parameter

**Shown by** `restore-leaves-out-a-working-view`: the view was gone, and the materialised one on it was a table.

**Found by** the review of 2ac506ec.

**Cause** The backup's session lacked the parameter, and took the error for the view's.

**Fix** A missing parameter does not make a view broken, and a view is restored without planning it. Those that earlier backups call broken are tried, with missing parameters as NULL (`DescribingEnvironment`).

**Test** `FaithfulRestoreTest.definitionsMayReadAParameterThatOtherSessionsLack`, `EarlierBackupTest.viewsAreMadeInAnOrderThatWorksOrAreLeftOut`.

**Cost** None. An earlier backup has no query for such a materialised view, which stays a table.

**Attacked.** Someone who did not write the fix backed up and restored 15 views, and materialised ones, that use parameters in casts, limits, names and recursions. Three were lost, as they give a missing parameter
a value that fails, such as `LIMIT coalesce(current_setting('app.rows', true), '-1')::int`. Now no view counts as broken that fails after it has asked its session anything
(`FaithfulRestoreTest.aViewMayFailForTheParametersOfOtherSessions`).
