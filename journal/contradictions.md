# Pages that contradicted each other

An independent reading of release 0.3's documents found 21 contradictions. "Tried" means on a cluster of 1f1b17e1 with five coordinators and three workers. The other rows were settled by reading.

| | the stronger promise | what the system does | outcome |
|--:|---|---|---|
| 1 | A waiting query is answered. | Overload is now refused before the queue. | It holds. |
| 2 | Only limits give 53000. | Dead workers alone no longer do. A query gets it if it also kills its child process on the last replica. | The guarantees name that case. |
| 3 | A duplicate key fails its own statement. | Tried: the second `INSERT` waits, and then gets 23505. | It holds wherever keys are locked. |
| 4 | `ROLLBACK TO` undoes exactly. | Tried: it undoes a `TRUNCATE` after 50,000 rows, but ended the connection in the middle of 1,100 savepoints. | The guarantees now link to the limit of 1,500 savepoints of different names. That narrows the page to what is true; the [bug](bugs/rollback-to-ends-the-connection.md) stays open. |
| 5 | A transaction keeps its snapshot. | Tried: only under `REPEATABLE READ`, as in PostgreSQL. | The guarantees name the level, since `READ COMMITTED` must see later loads. |
| 6 | Appends never conflict. | Tried in three orders beside a change of type: every append succeeded. A lone `INSERT` failed the `ALTER`, and waits for it since 7f312761. | It holds unless a lock is lost, or the append [calls `nextval` beside a restart](bugs/appends-can-conflict.md). |
| 7 | No fault costs an acknowledged load. | `--force-recover` gives up what only a missing coordinator held. | [No program can know those commits](bugs/two-coordinators-after-power-loss.md). The cluster waits unless an operator accepts the loss. |
| 8 | The cluster heals unasked. | [A lost zone is rebuilt](bugs/lost-zone-is-not-rebuilt.md) after 15 minutes, if there is room. | It holds. |
| 9 | A damaged node needs only a restart. | Tried: a coordinator with an overwritten log came back. | It holds if the others have a copy. Without one, going on would lose commits. |
| 10 | A `REVOKE` reaches running queries. | The loss of a role did, and the loss of a table's grant [now does](bugs/revoke-spares-running-queries.md). | It holds, within about a second. |
| 11 | Nothing is ignored. | Tried: `ANALYZE`, `VACUUM`, `CACHE` and `work_mem` are accepted, and so is `OWNER TO` a missing role. | The first four change no answer. The last warns, so that dumps load. |
| 12 | The past reads as it did, for a day. | Tried: a restricted role gets 42501, and no partial answer. Full disks still shorten history. | The first half holds. Keeping history on full disks would refuse all loads. |
| 13 | Deleted rows keep their space for a day. | It takes one to two days. | Deleted rows are merged into archives, each of which expires whole with its newest row, since that needs no free space on a full disk. The manual says one to two days, and the changelog of 0.3, which said one, now agrees. No test measures the two days. |
| 14 | A restore keeps policies and the audit. | Tried: a whole restore keeps the policy. With `--snapshot`, the table came back closed. | A snapshot now [brings its rights](bugs/restored-snapshot-lacks-its-rights.md), unless roles, owners or policies changed before the backup. `SelectiveRestoreTest` covers the audit. |
| 15 | Filters keep SRIDs apart. | Tried with an equality, a range, a list and `ST_SRID`. | It holds. |
| 16 | A load keeps every value or fails. | A Shapefile has no checksum. | A damaged coordinate cannot be told from a true one. |
| 17 | Work is equal, and only ids and totals travel. | Exchanges move rows, and the busiest of 400 workers has twice the mean. | The README and the architecture now give even work as the aim of placement, and say that usually only ids and totals travel. The brief asks for more, so [P35 and P80](../faults/PROMISES.md) stand, and `work-is-not-equal` and `some-questions-do-not-scale` stay open as bugs. |
| 18 | Every release's data gives the same answers. | Some types and generated columns of release 0.1 change. | No fix is possible: 0.1 stored a `varchar[]` as a `text[]`, and its backups lack the values of generated columns. An upgrade in place keeps those values. |
| 19 | Nodes are warm before they get queries. | They warm up for at most a minute. | Every page now promises a warm-up of at most a minute, and `settle` only that it has ended. A node can still be slow after it, which is the bug `slow-cold-start`. |
| 20 | Five coordinators can lose two. | Tried: a load committed without two, and one of them then rejoined. | It holds, and the page on failures says so. |
| 21 | CSV may have bars and no geometry. | Tried: it loads. | It holds, and the help says so. |

The manual again states the promises that it had dropped about gaps in serial numbers, the times for stopping, short queries and a gateway that is cut off, private files, TLS and what a restore runs.
It also states a client's own digest, which statements take a label, restored ceilings, the wait for nodes of an earlier release, and the list of metrics.
