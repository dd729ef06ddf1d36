# The retry of a drop dropped a newer table

**Shown by** the promise check (P6), as `label-does-not-cover-a-lone-drop`: a labelled `DROP TABLE` that was sent again failed with 42P01, or dropped a table of that name that was made since.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Only a transaction that adds or removes rows was recorded.

**Fix** `LabelledDrop` records the first dropping transaction after the `SET` under a key that is derived from the label. Using the label up would have been simpler, but a script of `SET`, `DROP`, `CREATE` and `COPY` would then load without one. Such a script can still start again after its load has failed: its drop is repeated if no rows go. After its load has committed, its `CREATE TABLE` is passed over too.

**Test** `LabelRetriesTest.soDoesThatOfADropWithoutALoad` and the two after it.

**Cost** A row in `system.loads` for the drop and for each definition before the load, under a label that itself shows no row for a drop. Another drop under the same label is carried out and not recorded, as before.

**Attacked.** Someone who did not write the fix sent scripts of `DROP`, `CREATE` and `INSERT` again, with the same and with other rows; no stored row was lost. A second `DROP` under one `SET` has no label, as described.
