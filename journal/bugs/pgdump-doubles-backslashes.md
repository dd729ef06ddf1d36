# GDAL's PGDump scripts stored doubled backslashes

**Found by** an independent test of clients.

**How it showed.** The script turns `standard_conforming_strings` off and doubles each backslash. Geoquilt refused the setting, psql went on, and the doubled ones were stored.

**Cause.** The lexer knew only conforming strings.

**Fix.** A client's text is read by its session's setting. Stored text always conforms. The setting cannot be a role's default, since a restore would then misread its definitions.

**Test.** `OwnSettingsTest.testBackslashesEscapeWhileStringsDoNotConform` failed with 0A000 without the fix. It also showed that `SessionMemory` lexes a prepared text a second time.

**Cost.** None.

**Then** an independent test of the fix found that the quoted body of a function ignored the setting. It now follows its caller's. A view or a policy refuses a body that the setting would change, since a reader could otherwise undo its masking. `QueryFunctionsTest.testQuotedBodyFollowsConformingStrings` failed without this.
