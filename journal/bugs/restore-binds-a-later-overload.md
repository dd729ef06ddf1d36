# A restore bound a policy to a later overload

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** An analyst added a closer overload of a policy's function. The running cluster did not call it, but a restored one did, and showed the hidden rows.

**Cause.** A backup has only the text of a policy or view, and lists all functions first.

**Fix.** `CallBinding` casts each argument to the chosen function's type when a policy or view is made, so the text itself picks the overload. A view or policy that release 0.3 made has no such casts.

**Test.** `ClosedRestoreTest.testLaterOverloadsStayUnused`. It was written after the fix, and was not run without it.

**Cost.** None that is known.

**Later.** A backup now adds those casts, by the functions that the rule is bound to. Without that, `RestoredBindingsTest.testRulesOfRelease03KeepTheirOverloadInALaterBackup` found the table closed. A backup that 0.3 itself wrote does not say which overload was meant, so there the table stays closed.
