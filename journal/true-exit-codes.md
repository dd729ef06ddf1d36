# True exit codes for backups, restores and exports

**Problem.** Independent tests got a backup that exited with 0 and could not be restored in three ways, and an export and a restore that exited with 1 after changing something. Each command had reported what its last call said.

**Rule.** 0 means done, 1 means that nothing changed, and 3 means neither is known. Code 3 comes only from the one step that publishes: a `COMMIT`, a manifest, or an export's files. `UnknownOutcomeException` and `CommitInDoubtException` carry it, and every other exception means 1.

## The check of a backup

`BackupCheck` is all of `restore --check`. A backup runs it on the bytes of its manifest, before it writes them, so one that fails has no manifest and no later link can build on it.

| option | why it lost |
|---|---|
| Check after the manifest is written | A failed backup would look finished, and removing the manifest needs the right to delete. |
| Check only the new link | A restore needs the whole chain. |
| Restore into the cluster, and roll back | The names are taken there. `RandomSchemaBackupTest` does this in CI, with new clusters. |

The check used to fail on any definition that did not parse, though a restore leaves out a function or policy that an earlier release stored and this one refuses. As part of every backup that would have stopped all backups, so it now passes what a restore passes.

**Cost.** Each backup reads its whole chain twice, once for checksums and once for rows, so an increment's time grows with its chain. It holds its snapshot meanwhile. Keys that may only write to a bucket no longer suffice.

## The claim of a place

| option | result |
|---|---|
| `If-None-Match` alone | A lost reply makes the retry lose to itself, so the marker holds a token that is read back. Some stores ignore the header. |
| A marker for each claimant, then a listing | It needs no conditions, but two that meet both give up. |
| File names that differ for each backup | The two manifests would still race. |

`S3Claim` uses the first, and sends the write a second time. If that succeeds, the store ignores conditions, and the second option decides.
A directory is claimed by creating `begun` exclusively, and then listed again. I meant to leave that file, but an existing test rightly demands that a finished backup needs each of its files. It is removed after the manifest, which then keeps others out.

## A lost reply of a store

Comparing ETags would need no metadata, but they are no checksums under some kinds of encryption. So an upload carries a token. A single `PUT` cannot be withdrawn, so its failure is certain only if the store refused its only attempt.

Several files cannot be replaced at once. Copying the old ones aside, to put them back, fails in the very outage that calls for it. Deleting them first loses yesterday's export to every failure. So a mixture is reported, with code 3.
