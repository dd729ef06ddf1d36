# An earlier build's shares hid other files

**Shown by** `earlier-shares-hide-other-files`: under the label of a `load --writers` that an earlier build began, other files of the same names and sizes were taken as loaded.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Nothing else was kept of them.

**Fix** `EarlierShares` sends such a share to a temporary table, and wants all its rows among the staged or published ones.

**Test** `ManyWritersTest.butOtherFilesOfThoseNamesAndSizesAreNoRetryOfThem` and the test after it.

**Cost** Those files are sent once more, by one writer, and compared with the whole table; not measured. If their rows were deleted or changed since, or are read differently now, the command fails, and says that the label is stored.

**Attacked.** Someone who did not write the fix repeated a `load --writers` of the real b587c5f and 2ac506ec after the upgrade; it was taken for a retry.
