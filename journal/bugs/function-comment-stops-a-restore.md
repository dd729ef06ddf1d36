# One comment on a function made a whole backup useless

**Found by** an independent test of the connectors, which restored a chain into an emptied cluster. No release had it.

**How it showed.** The restore failed with `this is not just the definition of the function comment`, and brought back no table. The backups themselves were whole.

**Cause.** The comment had been given a kind of its own in the manifest, but the gateway's allow list for restored SQL did not know that kind. The test of that change never dropped its function, so the restore found it present and skipped its comment.

**Fix.** `RestoredDefinition` allows a comment on a function under that kind, and only there.

**Test.** `NamespaceBackupTest.testFunctionComesBackWithItsCommentAndDefaults` now drops its functions first. It failed without the fix.

**Cost.** None that is known. `RoundTrip.empty` still leaves the functions of `public`, so a test that restores one must drop it.
