# A script that was sent again refilled a table that it had not emptied

**Shown by** `SET label; TRUNCATE a; INSERT INTO a VALUES (1), (2)`, sent twice as separate transactions: every statement succeeded, and the table had four rows. Without the label it has two. Found by the author of [another fix](resent-script-prunes-its-own-table.md), by reading.

**Cause** The `TRUNCATE`, or a `DELETE`, is the load that the label names, and is passed over. The rows that follow have no label. Only a passed-over `DROP` [guarded against that](resent-script-doubles-its-second-load.md).

**Fix** If a retry would have left a table with fewer rows than it has, a load without a label into that table fails with 55000, and so do the script's later steps. A script that was cut off before its rows goes on.

**Test** `ResentScriptsTest.whatFollowsItsLastLabelIsNotHalfDoneAgain` and `oneThatWasCutOffAfterMakingRoomFillsIt`.

**Cost** The refusal also comes if the further rows are somebody else's, until `RESET geoquilt.load_label`. Not measured.

**Attacked** by an independent test. The rows still doubled if a later statement of the labelled transaction failed on its own effects, which discards the `TRUNCATE`, or if the table was renamed (`resent-script-refills-after-an-excused-step`).
Tables are now known by their ids. After such a failure, those that the load clears or has made count, if its tables have more rows than it stored.

**Attacked** by an independent test, at 0a74dcbe. The refill was refused after a labelled TRUNCATE or DELETE, by INSERT, COPY or an append, and after a second label. Rows were still doubled if a definition that fails in the retry follows the TRUNCATE in its transaction, or the table is renamed (`resent-script-refills-after-an-excused-step`).

**Attacked** by an independent test, at 9072ce14. Sent nine scripts twice whose labelled transaction has a definition that fails in the retry. Seven refills were refused; rows still doubled, in two, after ADD COLUMN and DELETE of a table that had rows (`resent-script-refills-after-a-migration`).

**Attacked** by an independent test, at 66c424be. About 20 scripts were sent twice, most also after a cut, and those that were cut off with an empty table went on. Rows still doubled if the labelled load wrote more rows than it left, as through a staging table, or truncated its table under a passing name (`resent-script-refills-after-a-staged-load`).
