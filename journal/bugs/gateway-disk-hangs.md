# A load waited for ever at a gateway whose disk hung

**Found by** an independent test of storage.

**How it showed.** With the gateway's file system frozen, a `COPY` was silent despite its `statement_timeout`, and its locks outlived `pg_terminate_backend`.

**Cause.** The session's own thread wrote the scratch files, and only workers watched their disks.

**Fix.** Other threads do a gateway's file operations, each on a buffer of its own. Once one has taken 15 s, all callers stop waiting, and fail with 58000.

**Test.** `StalledSpillTest.testLoadFailsAtAGatewayWhoseDiskHangs`. Without the fix the load waited until the disk was healed.

**Cost.** Each 128 KiB of a gateway's scratch files takes one more copy and a change of threads; that was not measured. A shorter `statement_timeout` can be 15 s late, and `/ready` does not show the hang.
