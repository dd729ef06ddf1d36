# binary-copy-without-trailer-is-refused

**Symptom.** Each `CopyFrom` of Go's driver pgx got 22P04.

**Cause.** `BinaryRowReader` demanded the trailer on purpose, to notice files that were cut short. That driver never sends it.

**Fix.** As in PostgreSQL, the data may end between rows. An end anywhere else is still refused, and a broken connection still fails the `COPY`.

**Cost.** A file that was cut exactly between two rows is stored, as it is in the text formats.

**Test.** `BinaryCopyTest.testDataMayEndBetweenRows`.
