# Views of release 0.1 stopped working

**Shown by** `upgrade-breaks-views`: 42804 for a view with `array_agg` of a `varchar`, which backups then left out.

**Found by** the review of 2ac506ec.

**Cause** A view's query had to give exactly the stored types, and some queries have other types now.

**Fix** A column that can be assigned to the stored type is cast to it (`ViewQuery.fits`). A backup records the types.

**Test** `FaithfulRestoreTest.aViewKeepsTheTypesThatAnEarlierReleaseGaveIt`.

**Cost** None.

**Attacked.** Someone who did not write the fix upgraded real directories of b587c5f and 2ac506ec with 46 tables and views, some of whose queries have other types now, and then backed them up and restored them; all kept their types.
