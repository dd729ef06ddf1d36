# A field of over 63 bytes loaded only once

**Shown by** the case `long-field-name-loads-only-once`: the same file could not be added to the table that it had made.

**Found by** an independent test of files.

**Cause.** The server cut the name, and the loader did not.

**Fix.** `ColumnNaming` cuts names itself, and leaves room for a number. [The column's comment](append-fills-a-namesake-column.md) keeps the whole field.

**Test.** `FaithfulValuesTest.testLongNamesLoadAgain`. Without the fix, a column was "specified more than once".

**Cost.** None.
