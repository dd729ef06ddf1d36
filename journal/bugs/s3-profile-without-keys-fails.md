# An S3 profile without keys failed

**Found by** an independent test of files.

**How it showed.** A profile with only an endpoint gave an error about credentials.

**Cause.** Any profile was asked for keys.

**Fix.** One that exists, and has no setting that gives keys, asks anonymously.

**Test.** `S3SettingsTest.testProfileWithoutKeysAsksAnonymously` failed without the fix.

**Cost.** None.
