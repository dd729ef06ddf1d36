# A loader swapped the schema of a policy's function

**Found by** an independent test of the first fixes of rights.

**How it showed.** A loader renamed or dropped the schema of a function that a quoted body calls, and made his own.

**Cause.** Another's function was guarded against `DROP FUNCTION`, but its schema was not.

**Fix.** Both use one test.

**Test.** The last two rows of `ProtectedObjectsTest.aLoaderCannotGetRoundAPolicy` got no error on release 0.3.

**Cost.** None was measured or is expected.
