# Folder keys escaped the rule that declarations must agree

**Shown by** the case `folder-key-escapes-the-rule-of-agreement`: one of two keys, or a `.prj` beside a key, was silently taken.

**Found by** an independent test of the later fixes to files.

**Cause.** Only the first declaration of the whole file was kept.

**Fix.** Every key is among a row's declarations.

**Test.** `DeclaredPlacesTest.testFolderKeysAreQuestionedLikeColumns` failed without the fix.

**Cost.** None.

**Left.** The case as it was found had a third scene, in which a shape's own `SRID=` prefix contradicts a column. The prefix wins on purpose, since [an export needs that](own-csv-is-shifted-twice.md). The kept case asserts that instead.
