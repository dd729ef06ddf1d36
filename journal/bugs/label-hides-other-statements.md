# A label hid definitions and `TRUNCATE`

**Shown by** `label-hides-other-statements`: another `ALTER TABLE`, or the same `INSERT` beside a `TRUNCATE`, a new table or a renaming, was acknowledged and not carried out.

**Found by** the review of 2ac506ec.

**Cause** Only statements with a query, and the lines of `COPY`, were hashed.

**Fix** `LoadScript` hashes every statement that writes, and the place of an `INSERT` that reads tables. Leading `CREATE TABLE`s are kept apart, so that a client which finds its table may leave them out; `load --replace` truncates a new table too. The old digest is still computed, for labels that have no script. Under those, a truncation or a drop of a table that shows none, or a new name that is not there, is refused. Two different `ALTER TABLE`s cannot be told apart there.

**Test** `LabelRetriesTest.everyStatementCounts`, `EarlierLabelsTest`.

**Cost** A new optional field in a load's record. A client that sends other statements when it retries, as one does that drops the table only if it finds it, now gets 42710.

**Attacked.** An added index, comment or geometry column was refused. Under a label without a script, a retyping to another type than the first one left is now refused too (`RetryCheckTest`). Another `USING` was not: see [earlier-label-hides-a-definition](earlier-label-hides-a-definition.md).
