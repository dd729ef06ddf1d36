# A script that is sent again refills a table that it emptied under another name

**Open.**

**Shown by** a labelled `ALTER TABLE a RENAME TO c; TRUNCATE c; ALTER TABLE c RENAME TO a; DROP TABLE b`, followed by an `INSERT` into `a` without a label, and sent twice: every statement succeeds, and the rows are there twice. Found by a tester of [an earlier fix](resent-script-refills-what-it-did-not-empty.md).

**Cause** The `DROP` fails in the retry, which discards what that would do. `ResentSteps.noteUncleared` then knows the emptied tables only by the names in the statements, and no table has the name `c`.

**Tried** [Counting each table's rows](resent-script-refills-after-a-staged-load.md) shows that `a` has grown, but not that the load empties it. To refuse every table that has grown would also stop an `INSERT` after the retry of a load that only appends. The label's record could say which tables the load emptied; that was not built.

**Test** `ResentScriptsTest.aTableThatWasEmptiedUnderAnotherNameIsNotFilledTwice`, marked as a known bug.
