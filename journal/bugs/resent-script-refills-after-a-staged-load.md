# A script that was sent again refilled a table after a load that staged or copied rows

**Shown by** `SET label; BEGIN; ALTER TABLE t ADD k int; DELETE FROM t; COMMIT; INSERT INTO t VALUES (7)`, sent twice: no error, and the row was there twice (`resent-script-refills-after-a-migration`). So it was after a labelled `CREATE TABLE c AS ...; TRUNCATE a` (`resent-script-refills-after-a-staged-load`). Found by two independent tests of [an earlier fix](resent-script-refills-what-it-did-not-empty.md).

**Cause** A statement of the retry fails on the first attempt's effects, which discards what it would do. Its tables were then taken for untouched if they had no more rows than the load had stored. That count includes the rows that it staged, copied or rewrote, which hid the later ones.

**Fix** A label's record says how many rows the load left in each of its tables. One that the load clears or has made, and that has more by now, takes no load without a label (55000). A script that was cut off before its rows goes on.

**Test** `ResentScriptsTest.whatFollowsItsLastLabelIsNotHalfDoneAgain` and `oneThatWasCutOffAfterMakingRoomFillsIt`.

**Cost** A new optional field in a label's record, with two numbers for each table; not measured. The refusal also comes if the further rows are somebody else's, until `RESET geoquilt.load_label`. The records of earlier releases lack the field, and are judged by the old count alone.
[A table that is emptied under another name](resent-script-refills-under-another-name.md) had another cause.

**Attacked** by an independent test, at 8d1830c9. Sent eight scripts again, whole, cut off, after a second label and beside another's row, and five of them across upgrades from 0.1 and 2ac506ec; no cleared table was refilled, but once under a label of 2ac506ec, as documented. Two that were cut off before their rows get 55000, where 0e6dd529 went on (`cut-script-cannot-go-on-after-a-copy`).

**Then** the old count was made to judge only tables whose rows the label has not recorded, so those scripts go on again, but under a label of an earlier release. `oneThatWasCutOffAfterMakingRoomFillsIt` has the case.
The refusal also comes if the extra rows are those of a second label.

**Then** an independent test doubled a row again, by deleting another one before the retry (`resent-script-refills-after-a-trim-or-a-rename`). So the old count is passed over only while the load's tables are just as it left them.
`norIsOneThatHasLostAsManyOtherRowsSince` has the case. Nobody has attacked that.
