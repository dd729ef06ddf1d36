# `restore --table` made a schema without its rights

**Found by.** A reading of the restore's code at 7e613a31.

**How it showed.** A table came back with its grants, but nobody could reach it in its new schema.

**Cause.** The selection left out the rights of all schemas.

**Fix.** A schema that the restore makes gets its owner, grants and default privileges. One that exists keeps its own.

**Test.** `ClosedRestoreTest.testSingleTableComesWithTheRightsOfItsMissingSchema`. Without the fix the read failed with 42501.

**Cost.** None that is known.
