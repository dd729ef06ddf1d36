# A user who may read only `days/*` could not load `s3://atlas/days`

**Shown by** the case `s3-prefix-under-a-narrow-policy-is-refused`.

**Cause.** `load` first asks whether `days` is an object. S3 answers 403, and not 404, for a missing key that the user may not list.

**Fix.** After a 403, the name is a folder if objects lie under it. Otherwise the 403 is reported, so that a forbidden object is not called an empty folder.

**Test.** `PassedOverFilesTest.testPrefixUnderANarrowPolicyNeedsNoSlash` failed without the fix.

**Cost.** If a forbidden object and a readable folder have one name, the folder is loaded. S3 does not tell that apart from a missing object.
