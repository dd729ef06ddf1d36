# Good backups of release 0.1 were refused whole

**Shown by** `backup-of-release-0.1-is-refused`, in all its scenes. Beside it: generated columns came back with other values.

**Found by** the review of 2ac506ec.

**Cause** Its definitions and rows were judged by today's rules, in one transaction. Generated columns were not in the backup.

**Fix** A bare `character` in a manifest is `bpchar`. Rules come back as text, with a warning if they do not work, and rows are not checked against them. A view whose query fails is tried again after the others, and then named and left out; a materialised one keeps its rows as texts, also if they do not fit its new types. Times outside their type's range are read as they were printed. New backups hold generated columns.

**Test** `EarlierBackupTest`, `FaithfulRestoreTest.generatedColumnsAreNotComputedAgain`.

**Cost** Backups have format 2. Format 1 lacks generated columns, so they are still computed, and are NULL where that fails. Nor has it the order of rows or the types of views. What a backup never held, no restore can bring back; an upgrade in place keeps all three.

**Attacked.** Someone who did not write the fix restored backups that the real b587c5f and 2ac506ec wrote, with extreme values of most types, odd names, keys and views; every stored value came back the same.
