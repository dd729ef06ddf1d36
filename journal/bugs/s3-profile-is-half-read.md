# An S3 profile's region and endpoint were not read

**Found by** a reading of the code.

**How it showed.** It was not run. A profile for a private server would have asked AWS.

**Cause.** The client was given the profile only for its keys.

**Fix.** `S3Settings` reads `region`, `endpoint_url` and a `services` section. Variables go first.

**Test.** `S3SettingsTest` tests the new class, so it was not seen to fail. The old code was not tried, since it would have connected to AWS.

**Cost.** None.
