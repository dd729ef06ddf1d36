# A view that had changed let a running query outlive a REVOKE

**Found by** reading [the fix](new-owner-stops-readers-of-a-view.md) that caused it.

**How it showed.** A query read through a view, which then got another owner or text. A `REVOKE` on the view's table no longer stopped it, whether it took the right from the old owner or from the new one.

**Cause.** `RunningGrants` gave up all checks of a role's privileges once one of that role's views had changed. That included what the role read through other views, or directly.

**Fix.** A privilege that a view lent is checked against the role that lends it now, which is the reader if the view has got `security_invoker`. If the text has changed, the earlier owner must keep it as well, since the query still runs the old text. The reader's own privileges are always checked.

**Test.** Three cases of `ResumedCursorTest.testRunningQueryStopsOnlyIfItHasLostWhatItReads` failed without the fix, and a fourth shows that a new text alone stops nothing.

**Cost.** Each check walks the dependencies of the query's views. A query through the reader's own view stops if that view and its table are given away together, though the reader may keep a grant on the view.
