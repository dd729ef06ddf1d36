# A worker's log grew until the worker could not start

**Mended.** An independent test of full disks found it at 7e613a31, in plain use. Beside a feed, some tables got a few shapes now and then, none of them on one worker's tiles. That worker kept 159 MiB of log at rest, and with a heap of 128 MiB every start ended in `OutOfMemoryError`.

**Cause.** Three things came together. A load's coarse footprint brought the worker a segment without rows, and a checkpoint did not notice that this lay in the log, so a synced layer kept its record for good.
One live record keeps a whole file of 4 MiB. And a start put every record of every file on the heap, released or not.

**Fix.** Each of the three is mended, since [other things keep records too](reservation-keeps-the-log.md).

- A checkpoint releases a segment without rows like any other.
- Once more than two files consist mostly of released records, their other records are appended again, and the files go.
- A start replays files, the oldest first, only while a quarter of the heap has room. The controller's garbage collection releases what was released before, and the replay goes on. If no room is made for ten seconds, the records become segment files.

| other way to bound a start | why it lost |
|---|---|
| Make a file of each record that does not fit, at once. | Two gigabytes of a feed's log are hundreds of thousands of files, each with two syncs and a descriptor, and nearly all are garbage. |
| Skip the records that the catalog does not list. | A commit may be on its way, and the worker would delete on its own inference. |
| Log each release. | It does nothing for the logs that release 0.3 has left. |

**Test.** `LoggedSegmentsTest` has one test for each of the three. Without the fix the log's file stayed after the checkpoint, all files stayed for a few small records, and the start held the whole log in memory.

**Cost.** Lasting records are written again now and then. After a start with an overlong log, the rows in its later files count as missing on that worker for some seconds.
