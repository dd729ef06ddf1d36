# One huge text stopped every backup

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** With heaps of 1 GiB, `COPY` stored a text of 140 MiB, and `backup` then ran out of memory.

**Cause.** Nothing bounded a stored row. On the way out, a row is in the heap several times.

**Fix.** `RowSizeLimit` refuses a new row of more than a sixteenth of the writing node's heap, or of the smallest worker's, with 54000. Each worker notes its heap in the catalog, and a gateway reads those notes only for a row of over 4 MiB. My first fix went by the writing node alone, and the bug stayed, because the gateway was larger than the worker. With a worker's heap of 512 MiB, rows of 30 MiB were backed up and restored: ASCII, a text that Java keeps in UTF-16, six such rows in one table, and a line of two million vertices.
A row that an earlier release stored is not bound by the limit. The buffers of messages fitted such a value exactly, and then doubled for the next byte, so they now get a sixteenth of slack (`ByteSinkTest`, which failed without that).
With a worker's heap of 1 GiB, a text of 140 MiB from release 0.3 was then backed up and restored in two runs of two.

**Test.** `RowSizeLimitTest`. Without the fix the long rows were accepted. `HugeRowTest` covers the smallest worker, and was not run without the fix.

**Cost.** Rows between a sixteenth and a quarter of the heap are now refused. Each written text and shape is asked for its length.

## Rows that release 0.3 stored

**How it showed.** Release 0.3 stored whatever its gateway could hold, such as 420 MiB beside a worker of 1 GiB, though it could not read that row again. Release 0.4 failed to back up 230 MiB now and then, and 250 and 300 MiB in the one run of each.

**Cause.** A worker held the stored bytes, the text, the encoded batch and the reply. Removing single copies only moved the edge, since the row may be longer than the whole heap.

**Fix.** A task's result no longer reads a stored value of more than a sixteenth of the heap. `StoredColumn` puts an `UnreadValue` in its place, whose bytes go from the segment to the caller in replies of 1 MiB. `BatchAssembler` joins them, and the receiver decodes the stored form, so this works for every type. The gateway needs room for the row, as it did when it stored it.
Pieces as rows of a special scan lost, because only backups would have gained, and the gateway would have had to ask twice.

**Test.** The cases `huge-row-of-0.3-stops-a-backup` and `row-of-0.3-exceeds-the-heap` need release 0.3, and fail with release 0.4. `LongValuesTest` and `BatchAssemblerTest` cover the parts. On a worker of 256 MiB, a text of 300 MiB was backed up in 11 s and restored in 18 s.

**Cost.** Each stored column of a result is asked for its total length. Rows are looked at only if that is over the limit.

**Left.** Whatever computes with such a value on a worker, sorts it or merges its segment still needs it whole, and gets 53200. A merge is tried again later, so such a table keeps more layers until the row is deleted or the worker grows.
