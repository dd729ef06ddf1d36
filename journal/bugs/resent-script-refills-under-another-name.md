# A script that is sent again refills a table that it emptied under another name

**Shown by** a labelled `ALTER TABLE a RENAME TO c; TRUNCATE c; ALTER TABLE c RENAME TO a; DROP TABLE b`, followed by an `INSERT` into `a` without a label, and sent twice: every statement succeeds, and the rows are there twice. Found by an independent test of [an earlier fix](resent-script-refills-what-it-did-not-empty.md).

**Cause** The `DROP` fails in the retry, which discards what that would do. `ResentSteps.noteUncleared` then knows the emptied tables only by the names in the statements, and no table has the name `c`.

**Fix** If a table that the transaction both clears and alters is no longer there under that name, every table that it alters counts as cleared. To refuse every table that has grown would also stop an `INSERT` after the retry of a load that only appends.

**Test** `ResentScriptsTest.aTableThatWasEmptiedUnderAnotherNameIsNotFilledTwice`, which was an expected failure.

**Cost** After such a retry, a load without a label gets 55000 for any of those tables that has grown. Speed was not measured.

## Still open: `resent-script-refills-a-renamed-table`

An independent test of this fix found that it is not whole (`resent-script-refills-after-a-trim-or-a-rename`). After a labelled `TRUNCATE a; ALTER TABLE a RENAME TO c`, or a swap, an `INSERT` under the new name is still stored twice.
The fix knows only the names that an `ALTER` begins with, and does nothing if the cleared name is there again. The label's record would have to say which tables the load emptied, and that was not built.
`ResentScriptsTest.norOneThatWasEmptiedAndThenRenamed` is the expected failure.
