# The last healthy replica was not asked

**Shown by** `last-replica-is-not-asked`: two workers were killed in turn under one task, and after 30 s the query failed with 53000. Found by an independent test of the admitted limits; it was a known issue.

**Cause.** `CrashLimit` keeps a task under which two workers died off a tile's last replica, in case the task is what kills them. No rule can tell that from bad luck: to every survivor, two calls that had begun broke.
A trial build that simply went on lost all three workers to an imitated query of death.

**Fix.** When the wait ends, the last replica runs the task in a child process, `TaskSandbox`, which reads the worker's segments through links. If the task kills, it kills only that, and the query gets 53000.
The child has a small heap and is the kernel's first choice when memory runs out. Nothing need outlive it: shuffle files are computed again, and the rows of a write go to the gateway, as those that arise there do.

| other way | why not |
|---|---|
| judge by the memory that the task last reported | A report comes every quarter of a second, and a crash of the JVM needs no memory. |
| compute at the gateway, from plain scans | A query of death then takes that gateway's sessions, and its client's retries take the others. |
| wait for the repair | It needs further workers and begins after 90 s. And each repair would hand a query of death another worker. |

Also, a death counted only after the task's first report, so a task that killed within a quarter of a second went on to every replica. A worker now acknowledges the call when the task begins.

**Test.** `DispatchTest.theLastReplicaAnswersAfterTwoDiedUnderTheTask`, which failed before, and `aDeathCountsThoughTheTaskHadNotReportedYet`; `TaskSandboxTest`. `aTaskThatKillsItsWorkersIsKeptFromTheLastReplica` is unchanged.

**Tried** from a release, with real processes: the case above; a grouped join of three tables under TLS; an `INSERT ... SELECT`; a sandbox that is killed, which gave 53000 and left the worker serving; a cancel; and a worker that is killed, whose sandbox then exited.
No process was left, and after each query that only read, the worker's segments had the same bytes and times.

**Cost.** Such a query still waits 30 s first. In the sandbox it has an eighth of the heap, so what cannot spill may get 53200. With the least heap, 128 MiB, its process took up to 250 MB beside the worker's. Where a whole container is killed when one of its processes has no memory, leave room for that. Each task sends one more small packet; not measured. Protocol: the call `query/RunTaskInSandbox`.

**Attacked** by an independent test, at f42ae11e. Two workers were killed under six concurrent statements on a table with deleted rows: the scan, spatial join and grouped self-join that reached a sandbox answered rightly, and an INSERT ... SELECT got the 58000 that one replica calls for; but a last replica that is paused just then gets the task with no sandbox ([what became of it](suspect-last-replica-gets-no-sandbox.md)).
