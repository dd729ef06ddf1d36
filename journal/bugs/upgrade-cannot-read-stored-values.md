# Values of release 0.1 could not be read after the upgrade

**Shown by** `upgrade-cannot-read-stored-values`: 22P05 for one `jsonb`, 0A000 for a `"char"`, and a `name` cut short.

**Found by** the review of 2ac506ec.

**Cause** That of [stored-value-cannot-be-read](stored-value-cannot-be-read.md).

**Fix** The same, in scans and in a restore.

**Test** `EarlierBackupTest.valuesComeBackAsTheyWereStored`.

**Cost** None.

**Attacked.** Someone who did not write the fix upgraded a real 0.1 whose texts held NUL, which 0.1 itself could not read, and backed it up and restored it; the values were the same.
