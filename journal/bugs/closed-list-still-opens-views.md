# A list that a restore closes still opened two kinds of view

**Found by** an independent test of [the fix for other views](closed-list-opens-a-restored-table.md). Release 0.3 has both faults too.

**How it showed.** A view leaves out the rows that a second table lists, and a restore closes that list. Every `reader` then saw the hidden rows, without a warning:

- after `restore --snapshot`, if the list got its row security only after the snapshot (`list-protected-after-a-snapshot-opens-a-view`);
- after the next `REFRESH`, if the view is materialised (`refresh-after-a-restore-shows-hidden-rows`).

**Cause.** `PastSnapshot.definitionsForDump` marked only the readers of tables that had policies at the snapshot, though it closes those that have row security on either day. Neither it nor `RestoredBindings.closeReadersOfClosed` guards a materialised view.

**Fix.** It now marks the readers of tables that have policies on either day. No independent test has tried that.

A materialised view that reads a closed table becomes a plain table, with a warning that gives its query (`ClosedReaders`). It stays a view if it reads that table directly and its owner is not subject to row security there, which is the usual case.
The client decides this, so that it also holds for backups that 0.4 wrote. Such a snapshot does not say which tables had policies, so if it has no policy at all, every table with row security counts as closed.
A view that has lost its owner counts as closed too. An administrator's materialised view over it would otherwise be refreshed with the administrator's sight.

**Test.** In `RestoreBesideOthersTest`, `testViewOfAListThatWasProtectedLaterRunsAsItsReader`, `testMaterialisedViewOfAClosedListIsNotRefreshed` and `testRefreshDoesNotReadAsTheAdministratorThroughAViewThatLostItsOwner` failed without their fixes.

**Cost.** A restore reads the definitions once more, and the operator has to create such a view again after giving the table its policies.
