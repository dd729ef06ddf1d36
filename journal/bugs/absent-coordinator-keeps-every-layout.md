# A coordinator that was down kept every later layout

**Shown by** reading, and then by the test: after 400 changes of the layout, the catalog had 401 versions. On a real cluster nearly every load of some size into a new place made such a change.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** After any pinned version, trimming keeps the first and the last version of each layout, since an open transaction may have sent rows by any of them. The pin of an absent
coordinator's copy counted too. So the catalog grew for as long as it was away, until loads got 53400, and no worker gave up rows that it had held in any of those layouts.

**Fix.** Those versions are kept only after the oldest snapshot of a transaction. A copy needs no layout but its own.

**Test.** `CopyPinsTest.aCopyThatIsAwayKeepsNoLayoutThatCameAfterIt`.

**Cost.** None.

**Attacked.** Someone who did not write the fix killed a coordinator, and kept two transactions writing through two drains, their undoing and 480 other commits. Both committed, and all their rows were read with either of two workers killed.
