# A file whose name starts with an underscore was left out

**Shown by** the case `underscore-file-is-left-out`: a folder with `north.csv` and `_unassigned.csv` loaded one of three rows, with exit code 0.

**Found by** an independent test of files.

**Cause.** One pattern hid every name that starts with `.` or `_`, as Spark does. Spark's users know that rule, and ours were never told.

**Fix.** `DataFiles.visible` serves folders, archives and S3. Known markers are left out in silence, hidden and temporary files get a note, and all others are loaded.
A note for every underscore would have kept the old behaviour, but a script does not read notes, and whoever names a folder expects its rows.

**Test.** `PassedOverFilesTest.testNamesWithAnUnderscoreHoldRows` and `testOnlyMarkersAreLeftOutWithoutANote`, for four kinds of container. Without the fix, only `north.csv` was found.

**Cost.** A folder such as `_old`, which somebody kept out of loads by its name, is now loaded.
