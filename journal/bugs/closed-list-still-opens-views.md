# A list that a restore closes still opened two kinds of view

**Found by** an independent test of [the fix for other views](closed-list-opens-a-restored-table.md). Release 0.3 has both faults too.

**How it showed.** A view leaves out the rows that a second table lists, and a restore closes that list. Every `reader` then saw the hidden rows, without a warning:

- after `restore --snapshot`, if the list got its row security only after the snapshot (`list-protected-after-a-snapshot-opens-a-view`);
- after the next `REFRESH`, if the view is materialised (`refresh-after-a-restore-shows-hidden-rows`).

**Cause.** `PastSnapshot.definitionsForDump` marked only the readers of tables that had policies at the snapshot, though it closes those that have row security on either day. Neither it nor `RestoredBindings.closeReadersOfClosed` guards a materialised view.

**Fix.** It now marks the readers of tables that have policies on either day. No independent test has tried that.

**Test.** `RestoreBesideOthersTest.testViewOfAListThatWasProtectedLaterRunsAsItsReader` failed without the fix.

**Still open.** No fix was tried for the materialised view, whose case is in `faults/cases/expected-failures`. It could become a plain table, as it does beside a namesake. Until then, give a closed table its policies back before anybody refreshes its views.
