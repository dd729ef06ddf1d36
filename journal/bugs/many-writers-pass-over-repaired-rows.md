# Many writers passed over rows that were to be repaired

**Shown by** `many-writers-pass-over-repaired-rows`: files were loaded with `--writers 2 --rejects`, and then under the same label with `--make-valid`. That exited with 0, and the repaired rows were absent.
Several writers also failed on a table with `tile_by` or `timestamptz(0)`, and a load whose table had been altered was said to be in doubt for ever. Found by an independent test of clients.

**Cause** A share's label did not tell that rows may have been set aside. The staging table was written out from a list of columns, and only the publication compared the two tables.

**Fix** The label of a share with `--rejects` says so, and whether rows were repaired. One without has all its rows, and does for any later run, so a load that failed on a bad row can still be resumed with either option.
The staging table is made by `LIKE`, and compared before it is published.

**Test** `ManyWritersTest.aShareThatMayLackRowsDoesNotPassForAWholeOne`, `theRowsWaitInATableOfTheSameTypesAndTiling` and `aLoadWhoseTableWasAlteredIsNotInDoubt`.

**Cost** A load that was begun with `--rejects` cannot be resumed without it, even if no row was set aside.

**Attacked** by an independent test, at 12a2db0a. A finished load with `--rejects` was sent again with it, without it and with `--make-valid`: the first changed nothing, and the others were refused. Tables with indexes, comments or a collated column were loaded; no load was cut short.
