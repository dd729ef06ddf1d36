# The last healthy replica is not asked (open)

**Shown by** `last-replica-is-not-asked`: two workers were killed in turn under one task, and after 30 s the query failed with 53000.

**Cause.** `CrashLimit` keeps a task under which two workers died off a tile's last replica, in case the task is what kills them.

**Fix.** None. A trial build went on to the last replica when the wait ended, and the case held. Then each worker that ran the task was killed, as a query of death would have it: the trial lost all three, and so every table, where the unchanged build kept the third and said 53000.

No rule can do better. Until the third replica is asked, those two runs are the same to every survivor: two calls that had begun broke. So whatever goes on in the one goes on in the other. The ways round that were weighed:

| way | why not |
|---|---|
| judge by the memory that the task last reported | A report comes every quarter of a second, and a crash of the JVM needs no memory. |
| run the task in a second process on the last replica | A worker is sized to its whole machine, so that process could itself make the kernel kill it. It would also have to own the shuffle files and the spooled rows that outlive a task. |
| compute at the gateway, from plain scans | A query of death then takes that gateway's sessions, and its client's retries take the others. |
| wait for the repair | It needs further workers and begins after 90 s, when running the query again has long answered. And each repair would hand a query of death another worker. |

The query does go on if a worker returns, or its tiles are rebuilt, within the 30 s.

**Test.** `DispatchTest.theLastReplicaAnswersAfterTwoDiedUnderTheTask`, expected to fail; `aTaskThatKillsItsWorkersIsKeptFromTheLastReplica` is the protection.

**Cost.** None.
