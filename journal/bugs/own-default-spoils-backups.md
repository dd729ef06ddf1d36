# A user's own default made every backup unusable

**Shown by** `own-default-spoils-backups`: after `SET "a..b"`, the restore failed with "zero-length delimited identifier".

**Found by** the review of 2ac506ec.

**Cause** The dump quotes each part of a parameter's name, and SQL has no empty name.

**Fix** `RestoredDefinition` reads the name as the dump writes it, so existing backups work too. Users are committed in groups, since many parameters could exceed the 10,000 changes of one transaction. `restore --check` parses every definition.

**Test** `FaithfulRestoreTest.anyParameterOfAnyUserComesBack`.

**Cost** A restore that is killed may have made only some of the users; the next makes the rest.

**Attacked.** Someone who did not write the fix restored parameters with quotes, dots, line ends and empty values, and time zones for all roles; they came back the same.
