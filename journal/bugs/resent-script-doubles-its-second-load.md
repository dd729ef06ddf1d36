# A script that was sent again doubled its second load

**Shown by** a review, as `resent-script-doubles-its-second-load`: `SET` of a label, `DROP`, `CREATE`, and two loads. Sent again, it succeeded, and the second load's rows were there twice.
It came with [the label of a drop](label-does-not-cover-a-lone-drop.md). An `ALTER TABLE` before the load, such as one that drops a column and adds it again, was applied to the stored rows too.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The drop was passed over, but what followed it without a label went on as if the table were new.

**Fix** The session remembers the tables that a repeated drop has spared, and refuses a load without a label into one (55000), until the label is reset. An empty table is exempt, and so is one with exactly the labelled load's rows,
so a script that was cut off after that load can go on. That rule was [widened later](resent-script-carries-out-its-later-drop.md).

**Test** `LabelRetriesTest.itsLaterLoadsAreNotAppliedTwiceToTablesThatItNoLongerDrops`, `aScriptOfManyDefinitionsCanBeSentAgain`.

**Cost** That refusal, also for a third load that had never been stored.

**Attacked** by an independent test, at f42ae11e. In the same scripts, where every load had a label, no load was doubled.
