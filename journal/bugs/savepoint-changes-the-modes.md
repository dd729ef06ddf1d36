# A savepoint did not bound a transaction's modes

**Shown by** a comparison with PostgreSQL: after `SAVEPOINT`, a `READ ONLY` transaction could be made to write, and its level could be changed for good. `READ ONLY` that was set after a savepoint outlasted its `RELEASE`, so a later write failed and the commit stored nothing.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Only the first query settled the modes, and `RELEASE` restored nothing.

**Fix** A savepoint settles them too while it is open (25001), and its `RELEASE` ends a later `READ ONLY`.

**Test** `SavepointsTest.aSavepointCanOnlyBeMadeReadOnlyAndOnlyWhileItLasts`.

**Cost** None.
