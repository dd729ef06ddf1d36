# A refresh used sequences with its caller's rights

**Found by** an independent test of the fixes of rights.

**How it showed.** An analyst's materialised view called `setval` on another's sequence. An administrator's refresh set it back.

**Cause.** Sequence calls are checked as they run, and always asked the session's role.

**Fix.** The statement tells them whose rights apply, which in a refresh is the view's owner. A view of another role below it may call no sequence function, now including `currval` and `lastval`.

**Test.** `RefreshSettingsTest.testRefreshUsesSequencesAsTheViewsOwner` failed without the fix.

**Cost.** None was measured or is expected.
