# Chains of backups, and S3

## The problem

Every backup held every row, and could only go to a local directory. So the loss of the site cost whatever had arrived since the last full copy had been carried away.

## The design

A backup's lines already begin with the row's id, which merges and moves keep and which is never used again. So a later backup holds the lines of [`system.added`](what-is-new.md), and just the ids of `system.removed`.
A restore streams the files of all links through one `COPY`, and leaves out the removed ids. The cluster never sees a chain, and the rows keep their order.

| question | choice | what lost |
|---|---|---|
| How are the links applied? | By the client, in one pass | Replaying each link as a `DELETE` and an `INSERT`. Ids change in a restore, and keys would have to hold at every step |
| What does a manifest list? | Its own files, and one entry for what each table inherits | All the files of the chain. Manifests would grow with its length |
| How is the link before found? | By its relative path, and then by its full address. The checksum of its manifest decides | Either alone. People move a folder of backups, or only the newest |
| Does a version mean the same rows as then? | `system.lineages` lists the runs between starts of coordinators, each with a random token. The earlier backup's run must be listed, up to its version | The cluster's id. A cluster that is started from a cold copy of its disks keeps the id, and gives the same versions to other commits |
| When is a table written whole? | When its columns or its storage changed, the version expired, or the chain's removed rows pass half of its rows or 16 million | No limit. A restore holds those ids in memory, and reads the dead rows |
| What does a restore verify? | Every file of every link, before it changes anything | Only the files that it needs. The rule would be harder to state, and `--check` would pass a chain of which an earlier link cannot be restored |
| Which format? | 5 only if the backup depends on another | Always 5. Release 0.4 would refuse a manifest whose layout it knows |

As a guard, the earlier count plus the added rows less the removed ones must be the table's count. `backup --since` also reads every manifest of the chain, so it does not report success on top of a link that was deleted.

## S3

Each request carries 8 MiB from memory, in either direction, so the library can repeat one that is cut off. A single long download lost: it stays open while the gateway is busy, and its early end looks like a damaged file.
A backup needs no local disk. `query -o` writes to `TMPDIR` first, so that the export's writers know only paths. With `--files`, all are sent before the first is completed.

## Measured

Each was run once, against MinIO on a machine with a load of about 90, and with a cold JVM.

| 9.1 million rows in three tables | size | time |
|---|--:|--:|
| a whole backup | 227 MiB | 10.4 s |
| after 10,000 inserts and 1,000 deletes | 0.3 MiB | 5.2 s |
| after no change | 32 KiB | 5.5 s |
| `restore --check` of the three | | 16.3 s |

A chain of 120 links from four workers was restored into two, with the same rows in the same order. By hand, a backup of release 0.4 was restored, and a cluster that was set back to a cold copy refused to build on a backup of the lost commits.

## What is left

- A restore reads each file three times: for its checksum, for the order of its rows, and to load it. From S3 that is three downloads.
- Each backup counts every table, reads the chain's manifests one by one, and repeats the definitions, labels and audit.
- A backup that is killed leaves its unfinished uploads in the bucket.
- A renamed table, and one with an added column, are written whole, although their rows have not changed.
- No test in the suite sets a cluster back. Only MinIO was tried, and not AWS.
