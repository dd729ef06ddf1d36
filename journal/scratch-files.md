# One scratch file

**Problem.** A merge wrote the order of its rows to a temporary file, mapped it, and believed it. One flipped bit there doubled a row and lost
another, in a segment whose checksums were all good. There were three kinds of temporary file, and the other two were weak as well: a
checksum lay beside its bytes, so an entry in the wrong place passed, and in one of them so did zeros.

| what is read back from a disk | before | now |
|---|---|---|
| the order of a merge, an export or a load's shipment | mapped, unchecked | checked copies |
| the order of one sorted run | the same | no file: it was the numbers from 0 on |
| a load's runs | mapped; each block checked once | checked copies |
| spills, outboxes, join indexes; a task's spooled rows, and so cursors and the console's | a checksum in the file | checked copies |
| segments, also those copied to another worker; a backup | checked as they are read | the same |

The console and the client commands have no temporary files that they read again.

**Where the checksum lies.** Beside the bytes it would need the position and a salt for each file mixed in. In memory, with the pointer, as ZFS has it,
it needs neither, catches a lost write too, and saves a second read for the header. It takes 12 bytes of heap an entry. That is `ScratchFile`.

**Runs are read through checked copies.** At first they were mapped, and each block was checked before its first use and again after the
shipment. Damage that came and went in between escaped, and a test now shows it. The objection to copies was their room: up to 256 runs in up
to 16 shipments. So the fan-in is now 16: `SortedRuns` first merges the smallest runs, and a shipment has eight frames for each, 8 MiB at most.
That costs one more pass over whatever a part has beyond 16 runs. The shared buffer pool was not used: it keeps its oldest blocks, and a merge wants its newest.

**Room.** A file must leave free a quarter of its own size and a sixteenth of all the node's temporary files, up to 256 MiB. So the largest fails
first, and never by filling the disk. Before, only spooled rows kept a reserve, and of all 256 MiB, so that on a small disk they could not spool at all.

**Cost.** Six million rows by `CREATE TABLE AS` into four workers, five times each and in turn after one to warm up, on a machine at load 50:

| | release 0.1 | checked |
|---|---|---|
| seconds, median and range | 9.6 (7.3 to 10.1) | 9.4 (8.8 to 10.4) |
| the gateway's CPU seconds | 15.8 (12.2 to 17.3) | 16.0 (14.5 to 18.1) |

The means of the CPU differ by 5%, which is less than the noise.
