# Deleting only on recorded facts

## The problem

The review of 7e613a31 traced several losses to one habit: storage inferred what it should have recorded, and deleted on the inference.

| the inference | what it cost |
|---|---|
| Versions that no snapshot reads are garbage. | [A late order cut a new load.](bugs/late-discard-cuts-a-new-load.md) |
| What cannot be read is damaged, and what no manifest lists is needless. | [Read errors at a start deleted all merged segments.](bugs/read-errors-at-a-start-delete-segments.md) |
| Another replica has what a damaged record held. | [All replicas deleted their logs.](bugs/damaged-log-is-deleted.md) |
| History that no worker holds whole is lost already. | [A move left it behind.](bugs/move-leaves-scattered-history-behind.md) |
| A segment's width says which columns it has. | [A lost column came back, and a merge could drop a real one.](bugs/lost-column-comes-back-in-a-new-one.md) |

The rule is now that rows go only on a recorded fact, that an order to delete stays right however late it runs, and that what cannot be read is set aside and tried again. Each bug's file has the options that lost.

## Every place that deletes, cuts or overwrites

`DeletionSitesTest` fails when a method of the storage or replication packages makes one of the destructive calls that it knows, and is not named here. The reasons were checked by reading; only those of the bugs above have tests that force the bad order.

| what goes | where | the fact, and why it stays true |
|---|---|---|
| Truncated changes | `LayerPruner.drop`, `LayerPruner.split` | The catalog has a floor at that version, and no kept snapshot reads below it. A floor never falls. A layer is cut in a saved manifest before any of its files goes. |
| A dropped storage | `LayerPruner.dropWholeLayers` | No table has it at a version of the catalog. Only layers that end by that version go, and a later table has none. |
| Keys that have moved | `LayerPruner.keepOnly`, `LayerPruner.shrink` | The layout gives them to others, which hold them. This can stop being true, so every move first commits a version that voids all earlier orders. Files go before the manifest, since a full disk needs that; a crash then spoils only what was given up. |
| A load's part | `SegmentService.discard`, `Discard.applyTo`, `SegmentStore.discard` | Its write has ended without a commit, or this worker's layers have its rows, or a quorum's layers had them when the log was trimmed. The worker spares a part that a layer uses, and the controller one that [a version from before an upgrade](bugs/forced-recovery-across-an-upgrade.md) names. |
| The sources of a merge or a copy | `LayerStore.install`, `LayerCompactor.absorb` | A synced manifest lists a sound layer with the same keys and versions. |
| A merge that was never listed | `LayerStore.deleteUnused`, `SegmentLayerFiles.rewrite`, `LayerStore.installInMemory`, `LayerPruner.forgetTruncated` | Its sources are still there. If the write of the manifest is in doubt, both stay. |
| The same, after a crash | `SegmentStore.<init>`, `LayerStore.<init>`, `UnlistedSegments.setAside` | The table's manifest was read and does not list it. Otherwise the file first gets a synced link in `abandoned/`. |
| Those links | `UnlistedSegments.retry` | Every manifest that waited beside them has been read and taken back. |
| Changes that a forced recovery gave up | `TimelineFollower.rewind`, `TimelineFollower.forgetUnsynced` | The catalog records the fork. The old manifest and its sound files stay in `abandoned/`. |
| A segment that another replaces | `SegmentStore.publish`, `SegmentStore.replace`, `Salvage.replace` | A synced and checked segment of the same part covers its keys. |
| A corrupt file | `Salvage.delete`, `SegmentDirectory.deleteQuarantined` | Its part goes for one of these reasons, or all replicas of its keys have reported that they are whole. |
| A segment in memory that fails a check | `SegmentStore.quarantine` | This is still an inference: its record in the log is released, and the rows are left to the other replicas. It takes damage to the heap. |
| A file of the log | `CountedFile.release` | Each record was released, or is synced in a later file, and each damaged one is stored elsewhere. |
| Nothing, though bytes are overwritten | `LogReader.makeDurable` | Only records that have passed their checksum are written, each over itself. |
| An old manifest | `LayerStore.save`, `LayerStore.saveAgainUnless`, `ManifestFiles.write`, `Volume.replaceFile`, `DurableFiles.replace` | A synced successor takes its name atomically. One that was not read has been moved away before. |
| A file that was never finished | `SegmentDirectory.tidy`, `SegmentDirectory.create`, `SegmentDirectory.writeChecked`, `WriteAheadLog.create` | Its write was never reported. |
| Scratch files and indexes | `ScratchFile.open`, `CacheFiles.delete`, `CacheFiles.write` | They hold no stored rows. |
| Nothing | `SegmentDirectory.rename`, `SegmentDirectory.addCorrupt`, `LoggedSegments.keepDamaged` | These set files aside. |

`SegmentLayerFiles.delete`, `SegmentStore.delete`, `SegmentStore.deleteUnless`, `SegmentStore.retire`, `StoredSegment.<init>`, `WatchedDisk.delete` and `WatchedDisk.deleteOverdue` only carry out those decisions.

## What "stored" means

The unit is a replica that has all the committed changes of its tile. [The quorum](whole-replicas.md), `healthy_replicas`, a repair, the trimming of a log and a cutover all count that.
A repair may also [bring single parts together](bugs/upgrade-cannot-unite-replicas.md), so a table comes back whichever workers hold its pieces.

## What the simulation sees

Every fourth seed now also runs with writers that leave the table empty and send several parts, with orders that are up to 15 seconds late, and with workers that fail to hear of changes. The earlier runs are unchanged.
The planted `late-discard-cuts-load`, `quorum-for-each-part` and `merge-across-gap` were caught. A patch that put back [the snapshot that a move left behind](bugs/move-loses-a-snapshot-of-a-truncated-table.md) survived 200 seconds on four cores, even with a history that mostly expires at once. It needs five things in one order, so every tenth seed now plays that order, under random faults and moves.

The simulated disks have no files, columns or read errors. `StoreSimulationTest` therefore takes one real store through those, and through forced recoveries. `RandomAppendsTest` appends tables with added columns beside open transactions.
`faults/planted/tests.sh storage` plants six bugs for these two.

## Wrong guesses

- Knowing the floors of empty tables seemed enough against the late order. It left the controller that has not yet seen a new table, so the worker must also know which orders may cut.
- Never writing an added column's default into a merged file seemed the simplest cure for lost columns. But a merge of old and new rows must write it, and a neighbour's copy of a rim is read as it is.
- With sectors back, one bad byte in each replica was expected to lose nothing. Files that begin with the same tile have the same ids in their first sector, so the same position in all three still loses those rows.
