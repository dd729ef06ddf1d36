# A list that a restore closes still opens two kinds of view (open)

**Found by** an independent test of [the fix for other views](closed-list-opens-a-restored-table.md). Release 0.3 has both faults too.

**How it shows.** A view leaves out the rows that a second table lists, and a restore closes that list. Every `reader` then sees the hidden rows, without a warning:

- after `restore --snapshot`, if the list got its row security only after the snapshot (`list-protected-after-a-snapshot-opens-a-view`);
- after the next `REFRESH`, if the view is materialised (`refresh-after-a-restore-shows-hidden-rows`).

**Cause.** `PastSnapshot.definitionsForDump` marks only the readers of tables that had policies at the snapshot, though it closes those that have row security on either day. Neither it nor `RestoredBindings.closeReadersOfClosed` guards a materialised view.

**Fix.** None was tried. The first needs the policies of both days in that condition. For the second, the view could become a plain table, as it does beside a namesake. Until then, give a closed table its policies back before anybody reads or refreshes its views.

**Test.** Both cases show the bug, and are listed in `faults/cases/expected-failures`.
