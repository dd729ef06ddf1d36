# A rebuild that kept no row ran again under its label

**Found by** an independent test that recorded clients' requests. It came with the fix of [empty-definition-takes-the-label](empty-definition-takes-the-label.md).

**How it showed.** A labelled block copied the rows that should stay, dropped the table and renamed the copy. No row stayed, so the label was not recorded. The retry ran again, and destroyed a row that another client had added.

**Cause.** `CREATE TABLE AS` took the label only if it stored a row, so the guard depended on the data.

**Fix.** An empty copy takes the label if its transaction also drops or renames a table. That does not hold for a query that is empty by its text, such as `LIMIT 0`, after which a script goes on with its `COPY`.
Letting every `DROP` take the label lost, since `DROP; CREATE; COPY` in three transactions would then load without one.

**Test.** `LabelOwnersTest.testRebuildTakesTheLabelThoughNoRowStays`. Without the fix the retry did not get 23G01.

**Cost.** None that is known.
