# `load --writers` took other files for a retry

**Shown by** `label-many-writers-other-files`: exit code 0, and none of 100 rows.

**Cause** A share was known by its files' names and sizes.

**Fix** It is known by their SHA-256, the SRID and the options that name columns. A share that an earlier release stored is still found by names and sizes, since nothing else was kept.

**Test** `ManyWritersTest.filesOfTheSameNamesAndSizesAreNoRetry` and the test after it.

**Cost** Each file is read once more; not measured. An earlier release's command cannot resume what this one began.

**Attacked.** Earlier shares still hid other files: see [earlier-shares-hide-other-files](earlier-shares-hide-other-files.md).
