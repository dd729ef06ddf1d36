# A stored text that no longer parsed stopped backups and restores

**Found by** an independent test of SQL, and by the saved case of release 0.1's backups.

**How it showed.** The parser began to refuse a window that release 0.3 had accepted. One view with it failed every backup, and one function with it left a restore without any table. A `CHECK` of release 0.1 did the same.

**Cause.** The dump parses each view, function and policy to give it today's names. A restore ran functions without a savepoint. And a fix for checks that name their table had begun to parse restored checks too.

**Fix.** The parser accepts those windows again. For the kind, the dump falls back on the stored text, a restore leaves out and names a function that is refused, and a restored check is not parsed.

**Test.** `RefusedTextsTest`. Without the fix, its tests of the view and the function failed with a syntax error. For the check, only the saved case was seen to fail for this reason.

**Cost.** One more savepoint in a restore.
