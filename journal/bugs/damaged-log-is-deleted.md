# A log with a damaged record was deleted

**Mended.** An independent test of storage found it at 7e613a31. The workers crashed just after a small load, and each one's log then had one flipped bit, in different blocks. Every worker deleted its log at the start, and the table gave 58000 for good.

**Cause.** The replay only warned of bytes that belonged to no sound record, and then released the file. It relied on another replica having the load.

**Fix.** A record's payload is a segment with checksums of its own. If its footer can be read, it becomes a `.corrupt` file of its part, and the salvage mends it as it mends any segment. That also covers a damaged header of the record.
Otherwise its bytes go to `abandoned/log`. Both are synced before the log's file may go. Only a last record that the file's end cuts short, and a run of zeros, are passed over.
A file that cannot be read is tried again every second, where it used to wait for the next start. The log's format is unchanged, so this covers the logs of release 0.3.

**Test.** `LoggedSegmentsTest` flips different bits in two logs, damages a footer, and lets reads fail during a start. Without the fix the part was gone in each case.

**Cost.** A loss of power in the middle of an append can leave a useless file in `abandoned/log`.
