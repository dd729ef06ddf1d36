# Folder keys escaped the rule that declarations must agree

**Shown by** the case `folder-key-escapes-the-rule-of-agreement`: one of two keys, or a `.prj` beside a key, was silently taken.

**Found by** an independent test of the later fixes to files.

**Cause.** Only the first declaration of the whole file was kept.

**Fix.** Every key is among a row's declarations.

**Test.** `DeclaredPlacesTest.testFolderKeysAreQuestionedLikeColumns` failed without the fix.

**Cost.** None.

A shape's own prefix must agree too, unless it is 4326, which [an export needs](own-csv-is-shifted-twice.md). The rule had also refused 4979 beside WGS 84. `testDeclarationsThatDisagreeAreRefused` and `testWgs84WithHeightsAgreesWithItsDatum` failed for those two.
