# One huge text stopped every backup

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** With heaps of 1 GiB, `COPY` stored a text of 140 MiB, and `backup` then ran out of memory.

**Cause.** Nothing bounded a stored row. On the way out, a row is in the heap several times.

**Fix.** `RowSizeLimit` refuses a new row of more than a sixteenth of the writing node's heap, or of the smallest worker's, with 54000. Each worker notes its heap in the catalog, and a gateway reads those notes only for a row of over 4 MiB. My first fix went by the writing node alone, and the bug stayed, because the gateway was larger than the worker. With a worker's heap of 512 MiB, rows of 30 MiB were backed up and restored: ASCII, a text that Java keeps in UTF-16, six such rows in one table, and a line of two million vertices.
Streaming a value in pieces lost for now, since storage, the network and the client all hold values whole. 
A row that an earlier release stored is not bound by the limit. The buffers of messages fitted such a value exactly, and then doubled for the next byte, so they now get a sixteenth of slack (`ByteSinkTest`, which failed without that).
With a worker's heap of 1 GiB, a text of 140 MiB from release 0.3 was then backed up and restored in two runs of two. One of 230 MiB still needs more memory.

**Test.** `RowSizeLimitTest`. Without the fix the long rows were accepted. `HugeRowTest` covers the smallest worker, and was not run without the fix.

**Cost.** Rows between a sixteenth and a quarter of the heap are now refused. Each written text and shape is asked for its length.

**Still open for release 0.3's rows.** A huge value now goes straight into its message, and a batch of over a fifth of the heap is not cut. But the text, its batch and the reply are still three copies, and `faults/cases/huge-row-of-0.3-stops-a-backup` can still fail with 230 MiB in 1 GiB. The error asks for a larger heap.
That size is on the edge: of ten later runs, with no change to that path, one failed in the backup and nine held. The five of them that were to trace the failing allocation all held, so no further copy was removed. Any larger row needs values that travel in pieces. No test is marked, since it needs release 0.3 and does not fail every time.
