# A refresh set a sequence for another's view

**Found by** an independent test of the first fixes of rights.

**How it showed.** An analyst put `setval` into her view under an administrator's materialised view. The refresh set a table's sequence back.

**Cause.** The checks of a refresh covered only reading.

**Fix.** A refresh refuses a less privileged role's view that calls `nextval` or `setval`.

**Test.** `BorrowedRightsTest.aRefreshLetsAnothersViewSetNoSequence` got no error on release 0.3.

**Cost.** None was measured or is expected.
