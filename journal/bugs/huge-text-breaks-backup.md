# One huge text stopped every backup

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** With heaps of 1 GiB, `COPY` stored a text of 140 MiB, and `backup` then ran out of memory.

**Cause.** Nothing bounded a stored row. On the way out, a row is in the heap several times.

**Fix.** `RowSizeLimit` refuses a new row of more than a sixteenth of the writing node's heap, with 54000. With heaps of 512 MiB, rows of 30 MiB were backed up and restored: ASCII, a text that Java keeps in UTF-16, six such rows in one table, and a line of two million vertices.
Streaming a value in pieces lost for now, since storage, the network and the client all hold values whole. A row that an earlier release stored still needs more memory for its backup, and so may one that a much larger gateway wrote to small workers.

**Test.** `RowSizeLimitTest`. Without the fix the long rows were accepted.

**Cost.** Rows between a sixteenth and a quarter of the heap are now refused. Each written text and shape is asked for its length.
