# Errors named no constraint

**Found by** an independent test of clients.

**How it showed.** JDBC's `getConstraint()` was null for a duplicate key and a failed check.

**Cause.** An error had no such fields.

**Fix.** `ViolationFields` reads the constraint, table or column from the message. Fields in the exception lost: three kinds of message between nodes would each have had to carry them.

**Test.** `ReflectionTest.testErrorsNameWhatWasViolated` got null without the fix. It also pins the messages' wording.

**Cost.** A duplicate key and a NULL still name no table, and no error names a schema.
