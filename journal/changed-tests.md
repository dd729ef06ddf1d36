# Tests that the fixes changed

Each was judged by someone who did not change it.

- `BackupTest`: as strict. The unknown format is 3 now that the present one is 2; the rest is added.
- `ManyWritersTest`: as strict; only added to.
- `RandomRows`: a method is public; nothing else.
- `faults/blackbox/saving.py`: stricter. Its retried `CREATE TABLE AS` has no `IF NOT EXISTS` to lean on.

## The translation of SQL

- `conformance/smith`: stricter. It no longer excuses a difference in the order of shapes.
- `sql/RandomQueries`: as strict. A third of one kind of scalar subquery now shows which of equal values a group has.
- `differential/Conditions`: as strict, with points that have a NaN and parts that overlap. Beside PostGIS those two are left out, which they were before.
- `differential/Outputs`: as strict, and also counts shapes.
- `differential/GeneratedTable`: as strict, with NULLs in the second column.
- `TransactionsTest`: rightly changed. `ROLLBACK TO` and time zones now work, and a late `TRUNCATE` removes what it sees or fails; each asserts its exact rows or SQLSTATE. The truncation after a compaction runs under `REPEATABLE READ`, the only level that still has an old snapshot there.
- `ImbalanceTest`: rightly deleted, with the reweighing by measured work that it tested.
- `SimulatedController`: stricter. It collects garbage in mid-move, and trims beside moves.
- `SlowWorkersTest`, `SmallLoadsTest`: as strict; they follow constructors, and the second is added to.
- `ControllerTest`: rightly changed. It expected a `READ COMMITTED` transaction to miss a `TRUNCATE`, and now asks the same of a `REPEATABLE READ` one.
- `MemoryEnsemble`: stricter. It has ZooKeeper's limit on a transaction's size, and sessions that linger.
- `simulation/Run` and `World`: stricter. One run in eight must also heal beside a worker that can fetch nothing.
- `faults/planted/simulation`: `collect-open-load`, `collect-under-pin` and `obey-old-discard` plant the same bugs, and seeds 0, 1 and 4236 caught them at 7d0f4b72.

## Security

- `ConsoleTest`, `HostileSqlTest` and `UsersTest`: as strict; only added to.

## Placement, and the checks that had been weakened

- `PlacementTest`: rightly changed. The two tests that went were of reweighing and of regions, which are gone. The rest has release 0.1's samples and limits, and two more tests.
- `PlacementBenchmarkTest`: release 0.1's again. It asks gain-loss to cut fewer shapes than one Hilbert range a worker does, where 2ac506ec compared it with several.
- `KeyProfilerTest`: rightly gone, with its class.
- `faults/blackbox/fieldwork.py`: strict again. Both systems get the same stored buffers, and whole numbers must be equal.
- `KnownDifferences`: strict again. The excuses for any line that is not simple are replaced by single calls, each of which must still occur.
- `differential/Predicates`: stricter. Planar predicates and distances are judged by `RationalReferee`, and no longer by the engine's own code.
- As at 2ac506ec, though looser than once: `FairQueueTest`'s 200 ms, which is the policy's own bound; the check's updates that always find a row, since one that finds none has no order; and `conformance/verdict.py`, which cannot compare two clocks.

## Spatial queries

- `differential/Predicates`: stricter. The `RationalReferee`, which shares no code with the engine, replaces `Arrangement`, RelateNG and JTS's distance. The random queries have NULLs in a second column, NaN and
  overlapping parts; `RandomQueries.ofSpelling` has equal values, and `ExactAnswersTest` decimals and slivers.
- `peers/KnownDifferences`: stricter. Three blanket excuses became single calls with the checksums of our answers. That for mixed collections now takes empty parts too, but only if exact arithmetic agrees with us.
- `peers/SweepResult`: as strict. PostGIS's NaN for a missing Z is read as 0 by the test, now that the engine's reader refuses it.
- `peers/examined_differences.txt`: as strict. One buffer's checksum changed because its ring starts at another vertex; normalized, it has the bytes that it had at 7d0f4b72.
- `peers/ShapeTraits`: only lost a method that nothing uses.
- `faults/blackbox/fieldwork.py` and `reference.py`: stricter. Both systems get PostGIS's buffers, and integers must be equal. `ST_Buffer` itself no longer runs under faults.

## Effects, named OIDs and the scheduler, since 7d0f4b72

- `EffectsTest`: stricter. Four statements that it expected to be refused must now act as in PostgreSQL, and the rest is added.
- `CommentsTest`: as strict. It sorts by the name, as it did before a `regclass` sorted by its number.
- `fuzz/ValueTarget`: as strict. It leaves out only the new named OID types, which have no input form, and keeps every type that it had.
- `FairQueueTest` and `TaskSchedulerTest`: as strict. Depths 0 and 1 stand for the old flag, no assertion changed, and two tests are new.

## Sessions, savepoints and labels

- `SessionValuesTest`: rightly changed. An uncommitted value at the type's end no longer exhausts the serial column, as in PostgreSQL; it asserts the exact numbers.
- `SavepointsTest`: as strict. The tests of what cannot be undone now need rows of 270 kB to reach that limit, and assert what they did; small rows have a test of their own.
- `OpenSessionBugsTest`: rightly deleted. Its four bugs are mended, and asserted in `EffectsTest`, `OidAliasesTest`, `GivenSerialsTest` and `LabelRetriesTest`.
- `EffectsTest`: rightly changed. Four statements that were refused now run, and others stand for the refusal.
- `EarlierLabelsTest`: rightly changed. The expected failure is narrowed to what is still open.
- `CommentsTest`: as strict; it casts a `regclass` to text. `CatalogForToolsTest`: stricter, by an expected failure that now passes.
- `StartupMessageTest`, `SessionMemoryTest`, `LabelRetriesTest` and `BareClient`: as strict; only added to.

## The salvage

- `SalvageTest`: stricter. The calls follow the new interface for peers, with the same damage and assertions. The lying peer still offers zeros for every block, and the test of unequal files must now pass.

## Buffers and reference systems

- `ExtremeShapesTest`, the bevelled loop: rightly changed, and as strict. It expected the area of the polygon's buffer, 3,575,798. PostGIS, asked again, gives that very line 3,582,717, which it now expects within the same 0.1%.
- `CatalogForToolsTest.aCoordinateSystemCanBeAdded`, a known bug, became `addingACoordinateSystemIsRefusedWithAWayOut`: rightly changed, since no document of 2ac506ec promises that the list can be changed.
  It is exact about the refusal, but it records a limit and no mend: `ogr2ogr -a_srs OGC:CRS84` still loads nothing.
- `examined_differences.txt`: as strict. The buffer with one chord to a quarter circle has a new checksum, and that one answer alone is excused. Compared again, it has PostGIS's vertices and one more, which adds 2.4% to its area.

## Small answers

- `SmallAnswersTest`, in 5d9084fc: as strict. It asserts one exact code for `Find_SRID` of an unknown column; 22023 is the documented one, and the other mend was dead code.
- `EffectsTest`, in 2598418e: rightly changed. The held cursor had asserted that nothing is set, which was the bug. It must now be refused and set nothing, and a cursor without `HOLD` has its old place.
- Both were judged again over all their changes from 2ac506ec to 6fa45325, with the same verdicts. PostgreSQL sets the parameter for the held cursor and not for the other, and does what the four statements once refused must now do.
  Those of `small-silent-differences` went from an expected failure to a plain test. All else is added or reformatted.
- `SimulatedStatement`: as strict. It passes `GivenSerials.NONE` where a receipt took 0; no workload, seed or assertion changed.
- `ScalingLawTest`: stricter than before, when it did not run, and with the same limits and seed. It is still weak: any breach is the expected failure, so a question that newly stops scaling goes unnoticed.

## Foreign segments

- `ForeignSegmentsTest`: as strict, and the race was the test's own. It waits for the controller before it draws ids. A controller that took office meanwhile used one up, and the check of its part's id failed once. No assertion or fault has changed.

## Labels of release 0.1

- `EarlierLabelsTest.onlyARetrySucceeds`: a trade. Under a label of 0.1, a true retry into a truncated table had to succeed, and so had other rows. Both must now get 55000; the retry must still succeed once the table has other rows.
  The expected failure is narrowed to that case. It is stricter about other rows, which were lost, and looser about the true retry, whose old assertion was right by the promise that a retry succeeds. The two cannot be told apart, and losing rows is worse.
- The same, in 7491699a and 71723dd8: only added to. The latter also pins a cost: a true retry that leaves one table empty gets 55000 once its rows in another are gone.

## Temporary tables

- `TransactionsTest.aTemporaryTableIsItsSessionsAloneAndEndsWithIt`: rightly changed, and as strict. It waited for the table to leave another session's `pg_tables`, which no longer lists it at all, so that would pass at once.
  It now waits, with the same limit, for the table to leave the stored catalog. The other assertions are unchanged.

## The last replica

- `DispatchTest.theLastReplicaAnswersAfterTwoDiedUnderTheTask`: stricter, and no longer an expected failure. The task used to kill only the first two workers. It now kills any that runs it outside a sandbox, and exactly two may be sent it so.
- `DispatchTest.aTaskThatKillsItsWorkersIsKeptFromTheLastReplica`, in c461e5cd: as strict. Its body moved to a method that a new test shares, with the same deaths and assertions.

## The letters of a name

- `SmallAnswersTest.aNameHasOnlyAsciiLettersEverywhere`: stricter. Its two statements, which were expected to fail, must now hold word for word, in `holdsInPostgresql`.
  The expected failure has three others, with the same assertion and the same expected message. They are the three cases that the README lists.

## Temporary tables

- `TemporaryTablesTest.noOtherSessionCanReachIt`: rightly changed, as PostgreSQL lets a superuser drop such a table; reading and writing stay refused. It required that an administrator's `DROP` fails, which was a bug. `onlyAnAdministratorCanDropIt` now requires that of a loader's.
- `TemporaryTablesTest`, in 245289b4: as strict; only added to.

## Grouping keys that are spelt twice

- `TranscriptsTest.anotherSpellingOfAKeyIsNullInTheTotal`, judged as strict by an independent review: no longer an expected failure. Its statement with a cast must hold, and that with `COLLATE "C"` must be refused, in `refusesWhatItMightAnswerOtherwise`.

## Arrays made from a vector

- `SmallAnswersTest.anArrayKeepsTheBoundsOfAVector`, judged stricter by an independent review: its assertion must now hold, beside two new ones. The expected failure is `soDoesALongerOne`.

## Removals under a committed label

- `LabelRetriesTest.aLaterDropOfAScriptThatIsSentAgainSparesItsLoad`, judged stricter by someone who did not change it: its last `DROP`, which follows a refused one, must now fail until the label is reset.
- `LabelRetriesTest.aLabelledDropMakesNoSuccessor`, judged as strict by the same (it still demands 42710, but now of a drop under another label): it dropped the table of a committed load under that load's label, which is now refused. It requires that, and makes its drop under another label.
- `ResentScriptsTest`, judged below: two expected failures must now hold.
- `LoadLabelsTest.aTableThatWasCopiedIsTheSameAndOneThatWasMadeAnewIsNot`, `EarlierDefinitionsTest` and `EarlierLabelsTest`, judged below: they reset the label before they remove rows after a retry. No assertion has changed for that.
- `EarlierLabelsTest`, judged below: `soIsOneThatHadLostRowsBefore` must now hold. In `aSecondTableThatOnlyTheLoadHasTruncatedIsCompared`, once the second table has been replaced, other rows must be refused, and with them the true retry, which had to succeed.

## Collations and bounds

- `TranscriptsTest.aKeyUnderAnotherCollationIsNullInTheTotal`, judged below: it was expected to fail. Its statement must now be refused, in `refusesWhatItMightAnswerOtherwise`.
- `SmallAnswersTest.soDoesALongerOne`, judged below: it was expected to fail. Its statement must now be refused, in `whatNeedsTheBoundsInAValueIsRefused`.
- `SmallAnswersTest.aNameHasOnlyAsciiLettersEverywhere`, judged below: no longer an expected failure, and with three more cases.

## Separators

- `OddFilesTest`: the header `a; b; c,d` had to load, and must now be refused. An independent review judged that rightly changed.

## Counters

- `GivenSerialsTest.aWideningThatIsRolledBackLeavesNumbersToDraw`, judged below: no longer an expected failure. It has three more ways past the old type, a savepoint and a commit.

## Sequences

- `DefinitionsTest.aSequenceOutlivesATableThatDoesNotOwnIt`, judged below: no longer an expected failure, and it asserts more.
- `CatalogForToolsTest.qgisFindsTheDefaultOfAnIdentity`, judged below: no longer an expected failure, and otherwise the same.

## The verdicts on those since 0e6dd529

Judged at 66c424be by someone who changed none of them, by reading the diff from 0e6dd529. The tests were not run.

- `ResentScriptsTest`: stricter. Two expected failures must now hold, with the same bodies; the rest is added.
- `LoadLabelsTest.aTableThatWasCopiedIsTheSameAndOneThatWasMadeAnewIsNot`, `EarlierDefinitionsTest` and `EarlierLabelsTest`, which reset the label before they remove rows after a retry: as strict about what they test, with the same assertions. They relied in passing on a removal that a resent script cannot be allowed, and `ResentScriptsTest` requires its refusal.
- `EarlierLabelsTest.soIsOneThatHadLostRowsBefore`: stricter. It must now hold, and the true retry must succeed too.
- `EarlierLabelsTest.aSecondTableThatOnlyTheLoadHasTruncatedIsCompared`: stricter about other rows (P8), but not as strict about retries. The old test was not wrong: the retry that it required is promised by P6, and is now refused. No program can meet both there, so this is a cost of the fix, which the README and the bug's file record. The other retry must still succeed, and the rows must stay.
- `TranscriptsTest.aKeyUnderAnotherCollationIsNullInTheTotal` and `SmallAnswersTest.soDoesALongerOne`: stricter than the expected failures, which passed with a wrong answer; the same statements must now get 0A000. What the old ones asked for was PostgreSQL's answer, and not wrong. No test asks for it now: the fix is a refusal.
- `SmallAnswersTest.aNameHasOnlyAsciiLettersEverywhere`: stricter. Its three cases must now give `t`, and there are three more.
- `GivenSerialsTest.aWideningThatIsRolledBackLeavesNumbersToDraw`: stricter. The old case is its first, on a table without the second column, and must now hold.
- `DefinitionsTest.aSequenceOutlivesATableThatDoesNotOwnIt`: stricter. It must now hold, and asserts more.
- `CatalogForToolsTest.qgisFindsTheDefaultOfAnIdentity`: stricter. It must now hold, and is otherwise the same.

Not listed before:

- `GivenSerialsTest.aSetvalThatHasNotSeenAnAlterationCounts`: stricter. It must now hold, and is otherwise the same.
- `GivenSerialsTest.aWidenedColumnCountsOnPastTheOldType`, new since 0e6dd529 and changed again: as strict. Its savepoint has a second alteration, and the numbers are the same.
- `StatementParserTest` and `RetryCheckTest`: as strict; they only give the records' new fields.
- `EarlierRecords`: as strict. It also clears the new field, which release 0.1 did not write.

Nothing in `faults/` has changed, and the other tests have only gained lines.
- `DefinitionsTest.aSequenceOutlivesATableThatDoesNotOwnIt`, judged at the end: no longer an expected failure, and it asserts more.
- `CatalogForToolsTest.qgisCanStoreTheNumberThatItHasDrawnForAnyIdentity`, judged at the end: no longer an expected failure, and otherwise the same.
- `UnsupportedSyntaxTest.refusesWhatOnlyPostgresqlReads`, judged at the end: `OVERRIDING USER VALUE` in place of `OVERRIDING SYSTEM VALUE`, which is now read.
- `CatalogForToolsTest.qgisFindsTheDefaultOfAnIdentity`, judged at the end: no longer an expected failure, and otherwise the same.

## A mend that was undone

- `EarlierDefinitionsTest`, judged at the end: the retry that renames a column, which 94232e3c added, is now an expected failure of its own. In its place, another load with other declared modifiers must be refused.
- `ResentScriptsTest.aTableThatWasEmptiedUnderAnotherNameIsNotFilledTwice`, judged at the end: no longer an expected failure, and otherwise the same.
- `EarlierDefinitionsTest`, judged at the end: the retry that renames a column must succeed again, the other load's column has the query's name, and the retry with `LIKE` is a new expected failure.

Someone who changed none of them read the others at d1ba03a2. The tests that only lost their mark as expected failures are stricter, and `UnsupportedSyntaxTest` is as strict, since its removed case is now supported and tested.
The first change of `EarlierDefinitionsTest` was right for the undoing of a fix, but missed a case, which the second has.
Another read the last two at 2ad77365, and found both stricter.

## The fault check, for labels that refuse every retry

Someone who did not write the changes read `faults/blackbox` and `faults/check` against cab2c210. They were read, not run against planted bugs.

- Reused labels: stricter. Another load was allowed to be stored or refused in any way; now it must get 23G01 and leave no row.
- Retries: stricter. 23G01 counts as an acknowledgement, so its rows must be there. Two successes under one label, and a 23G01 before any attempt that could have committed, are new violations.
- A committed load never vanishes: stricter, since the exception for 20,000 loads is gone.
- The ledger: as strict. A write that is wrongly accepted after a refused marker shows as six rows.
- The upgrade: **narrower**. It now waits until no `load --machines` is running, so nothing tests a load that the earlier release left half done.
  Such a load cannot be resumed any more. It should still fail and show no row, and no check says so.

## Labels, keys, namespaces, sequences and clones

Someone who wrote none of these changes read every changed fault test and expectation between cab2c210 and cf9ddddd. All patches in `faults/planted` still apply; none was run.

| test | verdict |
|---|---|
| `faults/blackbox` | Stricter, as the last section says, but for the upgrade. **Mended:** the earlier release now stores one share of a load from two writers, and this one is asked to finish it. All rows must be there once, or none |
| the simulation's client and referee | Stricter: a retry that is acknowledged is now a violation, and 23G01 needs a committed label. The count that finds row conflicts comes from the simulation's own scan, so the simulation does not test the real query; the transfers of `faults/check` do |
| `CatalogMigrationTest`, killed at every step | **Weaker.** It compared every byte, and then left out all versions and chunks, because the upgrade's own commit draws new ids. **Mended:** the versions and chunks that the earlier release wrote are compared again. It also covers format 2 now |
| `CatalogMigrationTest`, chunks as migrated | Slightly weaker: a table is compared after it has been read again, and not as a message, since today's writer adds fields. Left so |
| `CursorsTest`, QGIS after a lost block | **Narrower, with the product.** A write without a savepoint now ends the refusals, where a later `COMMIT` used to fail. [That was decided](commit-of-a-failed-block.md) when the rule was widened to all blocks, and `CommitAnswersTest` asserts it. It is safe as long as QGIS sets a savepoint before each write |
| `SavepointsTest` | One case inserted a duplicate under a savepoint, which now fails at once; `UniqueKeysTest` and the fault check have that. The conflict now needs the same row, as P11 allows. The `COMMIT` of a failed block must now fail, which is stricter |
| `TransactionsTest` | As strict. The same two changes, and refusals (a temporary table that hides another, a search path) that became features, whose effects are asserted |
| `CommitAnswersTest`, `PowerLossTest`, `QuorumRejoinTest` | Stricter: more errors must fail the `COMMIT`, and every damaged log must be kept |
| `CopiedClusterTest` | Stricter. The expected failure must now hold, and the old case has the same assertions under `--move` |
| `UpgradeTest` | As strict about rows and counters. It rewrites sequences into the old form before it compares, so their options are not compared here; `SerialUpgradeTest` is for those. An old label must now refuse every write |
| `LabelRetriesTest`, `ResentScriptsTest`, `UndoneWritesTest`, `EarlierLabelsTest`, `EarlierDefinitionsTest`, `RetryCheckTest`, single tests of labels elsewhere, and three of old shares in `ManyWritersTest` | Deleted with the comparison of retries. What they guarded, that nothing is stored twice or acknowledged and dropped, follows from `LoadLabelsTest.testEveryWriteFailsUnderCommittedLabel` and its races. Resuming a script under one label is no longer promised |
| `CatalogTest`, a dropped table's counter | Moved to `SequenceCountersTest` |
| the cut CSV file | The expected failure asked for an error. P16 has been reworded, and the test now asserts the stored value and the note |
| `faults/timeout-among-deleted-rows`, in place of the saved case `deleted-rows-wedge-a-worker` | As strict: the same rows, parts, timeout, wait and metrics. It only ends a failed block with `ROLLBACK`, since `COMMIT` now gets 40000. Read, not run |

### The layers, read before they are used

The rule for cuts, the dropping of rows with their tombstones, and the change of `SegmentMerger` gave no wrong row in any case that I followed by hand. I found four holes. The first three [are closed](versioned-segments.md), and the last changes no answer.

- A merge that writes only the table's present columns gives NULL to a snapshot from before `DROP COLUMN`. One whose target is older than its newest change loses an added column for good.
- A worker whose timelines are older than a fork takes its old layers for the new versions. Timelines must say through which version they are known.
- Nothing checked that a layer's keys lie within the coverage of its files, so missing rows would look like none.
- A tombstone stays for ever if an older layer, whose top was cut, has already dropped its row. So rows less tombstones is not a layer's count.

## Layers, epochs and joint cutovers

A reviewer who wrote none of Geoquilt read the changes to the tests below between d9f37060 and 7441dfb4. Every verdict comes from reading; no test and no planted bug was run.
The last section says which of the gaps that are marked **less strict** have been closed.

### The simulation

- **`checkQuorums` is less strict while a tile is shared.** It takes the first three replicas for the owners, but it counts a new part's two copies among all four to six.
  So a load that reached only one owner passes. A completed move is checked when the old replicas are dropped, but a move that is given up is not, because its owners never change.
  `checkNothingIsLost` catches only some of these cases, since it counts the victim as a copy. The referee should ask for two copies among the owners. For other tiles the check is as strict as before.
- **The tidy rule is stricter about repair, and less strict about garbage.** Every assigned key must now be in layers, no file may reach beyond those keys, and the limit is still 120 seconds.
  But a file passes if the head reads any piece of it, so truncated rows may stay in a merged file for ever. A truncation used to have to free all its parts.
  The rule also asks the product's `LayerMap` what is missing, where it used to compare coverage itself. The rows are still compared with the independent model.
- Naming attempts by their digest is as strict. The referee gives each attempt a number of its own, so an acknowledged retry, a label that loads twice and a failed load that commits are all still caught.
  Every load of an epoch is applied to the model.
- The simulated disk is stricter. It runs the real `LayerStore`, loses its memory in a crash, can die between two writes, and shows a row that is read twice, which the old set hid.
- The workload is stricter. Each seed runs a second time with a feed, and there is a new kind of crash. No fault was removed, though each old one is drawn a twelfth less often, and an old seed gives another schedule.
  The count of compactions now counts merges that began, since a merge no longer commits.

### Other tests

| test | verdict |
|---|---|
| `HealingTest`, garbage during a move | **Less strict.** Its fake workers report no layers and ignore orders to trim, and the fetcher keeps the part for its own tiles anyway. So the last assertion holds even if the collector forgets the move's target. `DecisionsTest` never passes a target either. |
| `HealingTest`, the rest | The test of an overtaken merge went with the `Compactor`. A rebuild may now be held to 64 MiB a second, where it had to be unlimited; that follows from `CopyRate.REBUILD`, and the rate of a move still fails the test. Four tests are new. |
| `SalvageTest`, corrupt files are kept | **Less strict.** The call of `trim` was deleted, and its successor `keepOnly` did not take its place. The test no longer shows that a corrupt file outlives a trim. |
| `SalvageTest`, unequal files | **Not shown to be as strict.** The bad byte moved from 80,000 before the end to the middle, and the commit gives no reason. The old place may have needed the mending of sectors, but I could not confirm that by reading. The test of replicas that merged differently is new. |
| `RandomSalvageTest`, `LongValueSalvageTest`, `SoundSectorsTest` | The deletions follow from the removal of sector mending and voting, with one exception that is **less strict**. `whateverLongValuesLoseWhatComesBackIsRight` asked only that salvaged long values be right, which must still hold. The tests that remain have no such values. |
| `UpgradeTest` | The deleted test of damaged files needed voting, since each file was one block. The comparison now leaves out every line about rights, which the old releases did not have; so it is as strict as before, but would not see a wrong grant. |
| `DamageTest` | It is stricter. The outdated order now both deletes the parts and trims the layers. |
| `LoadLabelsTest` | **Less strict, with the product.** Another gateway had to list an open load at once, and the test now waits for it. `docs/feeds.md` and the changelog state the delay. The other assertions are unchanged. |
| `DeleteVectorsTest` | It is as strict. A read spins for the same 5 ms that it slept, because the watchdog ignores a sleeping thread, and the assertion is the same. |
| `faults/blackbox` | It is stricter. It adds a client and checks for policies, and changes no limit or allowed error of an older check. |
| `faults/planted` | Every patch applies, and each rewritten one plants the same kind of bug. `compact-gone-parts` went with the `Compactor`. |

## A bad block in every file

`UnequalReplicasTest` flips one bit in each replica of a table of 6,000 rows. When it stopped passing, its table was made ten times as large, on the guess that the bad blocks had values in common.
That guess was wrong, and the change hid [a bug](bugs/salvage-needs-id-and-place-together.md). The test has its 6,000 rows again.

## The gaps above that have been closed

- The referee counts a part's copies among a tile's three owners alone, in `checkQuorums` and in `checkNothingIsLost`.
- `DecisionsTest.testTakerKeepsWhatAMoveHasCopied` shows what `HealingTest` no longer did: without the move's target, the copy would be collected.
- `SalvageTest` trims again before it looks for the corrupt files.
- `whateverLongValuesLoseWhatComesBackIsRight` is back, in `RandomSalvageTest`, with the same damage.
- `SalvageTest`, unequal files: the old place of the bad byte was tried again, and does need the mending of sectors. Its block (bytes 655,360 to 720,896) has all the offsets of the long texts, and the peer's bad block has the first third of those texts.

## A torn commit

The saved case `torn-last-record-after-power-loss` lets a commit succeed, waits two seconds, and then erases it from the coordinators and from each node's lineage file.
Workers now also note a commit in their manifests, so they rightly refuse a catalog that has lost it. `faults/torn-commit` does the same damage, and takes the manifests back too.

## History

Dropped rows now stay for a day. `ControllerTest`, two tests of `ForcedRecoveryTest` and one of `ForeignSegmentsTest` wait for space, so their clusters keep no history.
The episode `tile_is_gone` first drops and loads under the default. It then demands all space back twice: with a history of 10 s, and with none.
In `TransactionsTest`, the alteration that must fail beside a load now retypes a column, since `ADD COLUMN` no longer copies. That one must commit, and lose no row.

## History, row locks and stored indexes, since 02ea900f

- `faults/torn-commit`: as strict, and the saved case was wrong. No worker can have heard of a commit that no quorum synced. The damage to the logs is the same, and the torn commit's table must now also be absent.
  At 446448bd it passes, and the saved case fails with "the catalog went back".
- `faults/blackbox/cluster.py`: **was weaker**. Every node got a day of history, whatever the environment said, so no run purged a row beside an open snapshot. `GEOQUILT_HISTORY` is passed on again.
  `faults/short` and most cluster tests still run with a day, and leave purges to the simulation, `LayersTest` and `ControllerTest`.
- `tile_is_gone`: as strict. Space must come back twice, with a history of 10 s and with none. The coordinators restart first, so a leak that only a long-running controller has would show only in the saved first history.
- `world.py`, `TransactionsTest` and `CommitAnswersTest`: as strict. Invalid polygons are now stored, so their bad row has a NaN. The test of an alteration beside a load takes one that still copies, and adds two that do not.
- `policies.py` and `backups.py`: stricter. A restored backup's audit is now read; only that new reading may have surplus records.
- `past.py`: new. It excuses any 40001 of its own writes, and any 72000 for a version after the first full disk or clock jump.
- `densefeed`: `COPY` names its columns. All else that is new needs `--editors`. The author of this section made that change.
- The planted `purge-under-snapshot`, `read-later-versions` and `recheck-ignores-gone-row` are the same bugs, and seeds 38, 3 and 1 catch them. `tile-local-chain` reads as the same bug, and was not run.
- `Referee` and `Run`: stricter. Copies count only on owners, kept versions must be readable, and every old run remains.
- The simulation's `Disk`: stricter. It asks the real `Rewrite` which rows to keep, in place of a copy of that rule. Seed 1116 catches `merge-hides-deletion`, and seed 3 `move-to-one-replica`.
- `ControllerTest`, `ForcedRecoveryTest` and `ForeignSegmentsTest`: as strict. They turn history off, which is how they ran before.
- `UnequalReplicasTest`, `SalvageTest`, `RandomSalvageTest` and `LayersTest`: stricter.
- `ConcurrentChangesTest`, `MessageOrderTest` and `qgis_saving.py`: rightly changed, since replays are gone. Waits, deadlocks and lost locks each assert their exact rows or SQLSTATE.
- Seven tests of sessions give their second client `ignoringLocks()`: as strict. They go on testing the commit's own check, on which safety rests.
- `UniqueKeysTest`: as strict. It counts the parts of live tables, since history keeps those of dropped ones.
- `PlacementBenchmarkTest`, which is no fault test: **weaker**. Gain-loss had to cut fewer parcels than Hilbert ranges do, and may now cut a quarter more, because cities are dealt out on purpose.

## Three tests that failed by chance

The same checker read these changes.

| test | verdict |
|---|---|
| Peak's judge, `AppliedWrites` | The old one [was wrong](peak.md#a-wrong-guess-about-a-missing-row). The new one is as strict: every load with rows that was acknowledged or found is still expected |
| `AlgebraCacheTest` | As strict. It proves its hits on one thread, and no longer among many |
| `TestCluster.delete` | As strict; it only cleans up |

## Since 7e613a31

The verdicts are those of a model that wrote none of the changes. It reached them by reading, and ran no test. The last commit that it read is c17f5838.
All 46 planted patches pass `git apply --check` there.

| commit | test | what changed | verdict |
|---|---|---|---|
| 3091c4ba, fbd217f5 | `faults/blackbox/accounts.py`, conflicts | A `REPEATABLE READ` transfer that begins with an undone update of all rows may get 40001 from a rival on any row. | Rightly changed. At first the excuse also covered the commit. Since fbd217f5 it covers only that update's statement, as in PostgreSQL. |
| 3091c4ba, fbd217f5 | `faults/blackbox/accounts.py`, `verdict.py`, `spoil.py` and `wire.py`, deadlocks | A transfer may get 40P01 if the transfers of its time form a cycle. | Rightly changed. At first every member of a cycle could fail. Since fbd217f5 a rival must be spared. |
| 4a4b4273 | `faults/blackbox/accounts.py`, `spoil.py` and `wire.py`, missed rows | After a failed run, the client repeats an update that answers `UPDATE 0`. | Rightly changed. The old client relied on a waiting statement's running again as a whole, which was a bug. Each miss needs `READ COMMITTED` and a stored deleter of its own, and balances must still be exact. Seeds, timing and limits are the same. |
| 527c74f0, b5094e3f | `faults/densefeed/clients.py` and `episodes.py` | Clients reconnect after an episode that did not spare their gateway. | Rightly changed. The check had blamed a later episode for a dead connection. Since b5094e3f connections are kept through faults of workers again. |
| 755729d0 | `faults/densefeed/editors.py` | A long wait no longer excuses 40001. | Stricter. |
| 70700cb2 | `acknowledge-retry.patch`, `truncate-later-rows.patch` | The context lines follow the code. | As strict. They plant the same bugs. |
| 755729d0 | `IsolationLevelsTest`, `RowConflictsTest`, `SavepointsTest`, `TransactionsTest`, `UniqueKeysTest` | `ForgetfulKeeper`, which grants every lock, replaces the takeover of locks for the whole class. | **Weaker.** The assertions are the same, but none of these tests meets the real keeper any more. |
| 755729d0, 8a11a661 | `LoadLabelsTest`, `SequencesTest`, `GroupCommitTest` | Four tests that relied on an insert's not waiting use that keeper. | As strict. The assertions are the same, and since 8a11a661 `LockWaitsTest` stages the retry, the redrawn number and the large load under real locks. |
| 755729d0 | `CommitAnswersTest`, `CursorsTest`, `GivenSerialsTest`, `MessageOrderTest`, `SqlClient` | That keeper replaces the deleted takeover in single tests. | As strict. The lock is lost in another way, and the assertions are the same. |
| 755729d0, 1ddd30f8 | `ConcurrentChangesTest` | Two tests use that keeper, a deadlock gives 40P01, and two cases are new. | Rightly changed. Exactly one transaction must still fail. |
| 755729d0 | `ToolsTest`, `qgis_saving.py` | The lost races use that keeper. `same_row` and a new edit of one minute use real locks. | Stricter. Every expected line remains. |
| 755729d0 | `LockTableTest`, `TransactionLocksTest` | They are rewritten for the new locks. | Rightly changed. The takeover, the offer and the granted cycle pinned the loss of locks, and each has an exact replacement. A dead gateway's locks now end after a short lease, and no longer at once. |
| ab4e6c4a, 3f02a325 | `SequencesTest.testRepeatedNumberViolatesTheKey` | Three inputs end with `setval`, since stored values now move those sequences. | Rightly changed. Since 3f02a325 the original inputs must give an exact next id. |
| 70700cb2 | `IsolationLevelsTest.emptyingLeavesNoEarlierLoadBehind` | `TRUNCATE` runs one round instead of two. | Rightly changed. The second round pinned the removal of a concurrent load. `ReloadsTest` asserts 40001 and the kept row. |
| 70700cb2 | `LoadLabelsTest.testErrorNamesVersionRowsAndUser` | The label's owner makes the retry. | Rightly changed. The message is the same, and `LabelOwnersTest` asserts 42710 for others. |
| d01d28cb | `PastRightsTest` | A partial past and a replaced function give 42501. One grant comes before the version that is read. | Rightly changed. The partial answers, today's function and the reach of a later grant were the bugs. Exact rows are still asserted where the past is whole. |
| 87ae3af9 | `AsOfTest` | The appended table has the name of a loader's staging table. | Rightly changed. It pinned the loss of a user's history, and `HistoryRetentionTest` asserts that this is kept. |
| ec7c3807 | `BackupTest` | The views break through `'gone'::text::regclass`. | As strict. A constant now prevents the drop, and the assertions are the same. |
| 71edfa3b | `PartialSalvageTest` | The old assertion follows the loss of whole blocks. The old damage must give back all tiles but the first. | Stricter. |
| 71edfa3b | `SalvageTest` | The damage is again where it was before ed50ce7a. | Strict again. |
| 7fcda86b | `ManyWritersTest` | Two fake sources commit, since their connection no longer does so by itself. | As strict. The connection still breaks after the commit. |
| 4c668b9f | `SegmentTarget` | It reads a merged segment's versions through `versions()`. | As strict. They can no longer be read as a column. |
| 4fa09d39, f20d25a7, 9a96cb58 | `PageTest`, `Browser` | The steps moved to `PageFixture`, and two methods are new. | As strict. |
| 70700cb2, 508452e5, 87ae3af9 | `LoadTest`, `CsvBlocksTest`, `HistoryExpiryTest`, `TestCluster` | The calls follow new interfaces. | As strict. No assertion changed. |
| 590bcd90, 71edfa3b, 48ef53a1, 8ce71d3d, 895f7bb2, 3ecb7a61, e4c5ffcf, ab4e6c4a, 508452e5 | `FaultyDisk`, `DamagedReplicas`, `UpgradeTest`, `SegmentFetchTest`, `PeerMonitorTest`, `AuditLogTest`, `LoadRecordsTest`, `SequenceCountersTest`, the `README.md` of the client's test files | They were only added to. | As strict. |
| 1d17efb9 | `RandomChangesTest` | The whole run uses `ForgetfulKeeper`, since one thread plays both sides of a race. | **Weaker.** Seeds and assertions are the same, but the statements outside the races no longer meet the real keeper either. |
| d9711d0b, 88f3d37d | `faults/blackbox/past.py` and `spoil.py` | A visitor must see the whole past, or get 42501 exactly if a visible row has changed. | Rightly changed. The partial past was the bug. At first nearly every read was a refusal, so 88f3d37d added a table whose past must always be shown. |
| 96bc4089 | The simulation's `Client`, `Referee`, `Run`, `SimulatedHistory`, `SimulatedWorker`, `SimulationTest` and `World` | Every fourth seed has a further run with reloads, and two replicas must have all of a load. | Stricter. The existing runs make no new draws. |
| 508be9a9 | `SavepointsTest`, a cursor and a timeout | An older cursor must outlive another statement's timeout. | Rightly changed. It pinned the bug. It now asserts the exact rows, and that a cursor's own timeout ends it. |
| 84f782fb, 90770696 | `DiskCheckerTest`, `.ci/run` | They were only added to. | As strict. |
| 38a5e0c5 | `FaithfulValuesTest`, new since 7e613a31 | The refusal of a file with the header `Area, ha` and rows such as `12,5` is no longer asserted. A file of that form with the header `id, count` must load as two columns. | **Weaker** than its first version. Such a lone column is refused only if its lines end with another separator. |
| 38a5e0c5 | `DeclaredPlacesTest` and `CrsIdentifierTest`, new since 7e613a31 | `lon` and `lat` beside a projected code load as degrees instead of being refused. A test that a system's vertical part is left out became two loads. | Changed by decision. Each replacement asserts an exact place. |

The other tests that are new since 7e613a31 were afterwards added to, reformatted or adapted to an interface. `LostLocksTest` moved to `ForgetfulKeeper`, and `LoneRestoreTableTest` was deleted as a duplicate of a test in `LoneStatementsTest`.

A second model read two more changes, and found both as strict as before. `faults/cases/batches-take-away-row-locks` replaces the saved case of that name, which sets the deleted `geoquilt.lock_takeover_timeout`.
`SavepointsTest.aCursorThatWasCancelledDoesNotSeemToHaveEnded` had asserted the bug `timeout-ends-an-older-cursor`. The lone column that `FaithfulValuesTest` lost is now a test that is expected to fail.

## Since d1e5b2ee

The verdicts are those of a model that wrote none of the changes. The last commit that it read is 661b8fcd.
It ran a test only where a row gives a result, and did so at 94172ed3. All 54 planted patches pass `git apply --check` there.

| commit | test | what changed | verdict |
|---|---|---|---|
| fa95d029 | `IsolationLevelsTest.aCopyThatHasTheLoadIsNoConflict` | Two blocks that copy a table whole, and then empty it again, must get 40001 instead of committing. | **Weaker**, by decision. They pinned no bug, since they lost no row. The replacement asserts the kept row, and `ReloadsTest` gained four blocks that did lose one. To restore them, excuse a whole copy that is kept, and move both back. |
| 7d892944 | `LockWaitsTest.testChangedRowIsJoinedOnlyToItsFormerPartners`, new since d1e5b2ee | An `UPDATE` with a correlated subquery replaced `DELETE FROM t WHERE n IN (SELECT n FROM plain)`. | **Weaker** than its first version. The removed statement pinned no bug, and fails today: it deletes a row that PostgreSQL spares. To restore it, add it again as a test that is expected to fail, with the row (1, 2) left. |
| 02ffe836 | `ResumedCursorTest`, new since d1e5b2ee | The view that is revoked and dropped has its own test, which no longer asserts that a loader's cursor goes on. | **Weaker** than its first version. That assertion pinned no bug, and fails today: the loader is denied, though only another user lost a right. To restore it, assert that the loader's `FETCH` gives 2, in a test that is expected to fail. |
| 12de20d5 | `RandomSchedulesTest` | A second test draws definitions. After its first run had failed, it stopped changing a column's type. | The old test is as strict. The new one is **weaker** than its first form. To restore it, add a test that is expected to fail, in which `UPDATE ... RETURNING n` waits for a change of that column's type and must not get 0A000. |
| ed382432 | `SmallDifferencesTest`, new since d1e5b2ee | Four statements that PostgreSQL rejects must be answered again. | **Weaker** than its first version, by decision, since the refusals stopped backups of stored views. To restore it, refuse only new statements, and assert 42P20 and 42601 again. |
| 46ed5f77 | `HiddenCountsTest.testOnlySystemOfHiddenRowsCausesNoError`, new since d1e5b2ee | Two tables of 50,000 rows replaced tables of 999 rows and of one row. | Stricter for large tables, but **weaker** for small ones. The old input still passes. To restore it, run both sizes. |
| 8cd746fb | `faults/cases/rolling-upgrade-fails-large-writes` | It upgrades the coordinator first, whereas the case as it was reported upgrades the worker first. | **Weaker** than its original, since it omits the reported order. To restore it, stop `worker-1`. Against release 0.3 both forms now stop every node, and so equal their control. |
| 659103b9 | `faults/cases/folder-key-escapes-the-rule-of-agreement` | A shape whose `SRID=` prefix contradicts its `epsg` column must be placed by the prefix. The case as it was reported demands a refusal. | **Weaker** than its original, by decision, since exports rely on the prefix. The manual now says so. To restore it, refuse such a contradiction unless the file is an export, and demand that none of the three files loads. |
| 0d636467 | `ShardMovesTest` | The balance after growth must be within 1.05 again. Growth from 32 to 33 workers is back, and its limit on copies is expected to fail. | Stricter, but still **weaker** than before 22e3b3d1. To restore it, lower the limit on the busiest reader after a worker leaves from 1.08 to 1.05. The five passing inputs give at most 1.003. |
| 0d636467 | `PlacementTest` | The test of sampling noise has 24 workers again. The limit of 1.07 for 32 workers is back, and is expected to fail. | Strict again. The first passes because `LayoutDrift` was mended. |
| 0d636467 | `GroupJoinTest` | More than 20 queries must use the group join again. Each seed has ten queries instead of six. | Strict again in the number of group joins. The floor needs the added queries: the old 60 give 19, and all 100 give 31. |
| 0d636467 | `SubjoinClassesTest` | The floor is `SEEDS / 8` again. | Strict again. It passes. |
| a21e6fbc | `faults/blackbox/savepoints.py` | `ROLLBACK TO` may no longer give 40000 after 58000. | Strict again. The file is as it was before ce162788. |
| a7708f9f, a21e6fbc | `IsolationLevelsTest`, `RowConflictsTest`, `SavepointsTest`, `TransactionsTest`, `UniqueKeysTest`, `RandomChangesTest`, `Script` | They use the real locks, and `ForgetfulKeeper` only around single races. | Stricter. The old assertions and seeds remain. Under locks, every increment must succeed, and an equal key must wait. |
| 12de20d5 | `ReservationTest`, `ControllerTest`, `NamespaceConflictsTest` | One case of each uses that keeper, since its thread would now wait for a table's lock. | As strict. The statements and assertions are the same, and new tests assert such waits under real locks. |
| a21e6fbc | `SavepointsTest.whatCannotBeUndoneEndsTheSession` | Its two inputs must now be undone. | Rightly changed. They pinned the bug. The exact rows are asserted, and the old assertions remain for a savepoint with 500 others on each side. |
| 507c72d6, c00a7cb8 | The simulation's `Client`, `Referee`, `Run` and `SimulatedHistory` | No replica with a gap may count for a load, and every tenth seed has a further run. | Stricter. The clients draw in the same order, but a seed plays otherwise, since loads probe more workers. |
| 507c72d6 | `ReplicaTallyTest` | A worker that syncs also answers a probe. | As strict. The old assertions remain, and two new tests give other answers. |
| a4ce64e9, 616c5005, 0d15a7aa | `acknowledge-retry.patch`, `quorum-for-each-part.patch`, `late-discard-cuts-load.patch`, `replace-before-manifest.patch` | They follow their code. | As strict. They plant the same bugs, and the simulation caught all four. |
| 6fc647e6 | `faults/planted/tests.sh` | It replaces `exchanges.sh`, and also plants the patches of storage. | As strict. The exchanges have the same tests and patches. |
| 7fbe65a6, 72e8558a, f74e4b82, a98b15c7, b07d8a08, 52034c40 | `faults/cases/expected-failures` | All ten cases left the list. | Rightly changed. CI no longer runs them, but each bug has a test in the suite. |
| 616c5005, 602135a1 | `faults/cases/forced-recovery-across-an-upgrade`, `case.py` | The start of several nodes moved to `case.py`. | As strict. An exception in a start now reaches its caller. |
| 582438b2 | `faults/cases/function-of-names-spoils-an-old-backup` | It checks each backup and restores it into a new cluster. The case as it was reported restores into the same one. | As strict. Both backups must give all rows. |
| 89efc2ab, dbf5e812, c2933a34 | `HiddenOrderTest` | Two expected failures became two of 21 cases that must pass. | Stricter. Their statements and assertions are the same. |
| 52034c40, 9d090973, c68958ed, 30cc5015, 5999187f | `FaithfulValuesTest`, `CopyPinsTest`, `SqlFunctionsTest`, `MixedSridsTest` | Five tests are no longer expected to fail. | Stricter. Every input and assertion remains. |
| e7d744f9, 49de84c7 | `PassedOverFilesTest`, `MonitorTest` | A folder that is left out must be named. The codes that the manual gives for an alarm must be in its rules and in the metrics. | Stricter. The old assertions remain. |
| 0fa5b6c4 | `CommentsTest`, `EarlyBindingTest` | A column keeps its number after a drop, and the dropped one keeps a row in `pg_attribute`. | Rightly changed. The old answers pinned differences from PostgreSQL, and the new ones are exact. |
| 0fa5b6c4 | `TranscriptsTest` | `has_column_privilege` with a column's number is no longer refused. | Rightly changed. The refusal came from the shifting numbers, and `ReflectionTest` asserts the answers. |
| e5138497 | `ReadsOfEditorsTest` | `ST_EstimatedExtent` must give an exact box instead of NULL. | Rightly changed. The old answer pinned a stub. |
| 48ec8de1 | `BackupTest`, `CatalogMigrationTest` | The numbers of the formats are one higher. | As strict. The next format is still refused. |
| 77927e36 | `NamesakeTest`, new since d1e5b2ee | A temporary view no longer prevents `DROP ROLE`. | Rightly changed. The refusal let any user block the drop. The test asserts that the view gets no rights from a later role of that name. |
| f525f639 | `QueryFunctionsTest`, new since d1e5b2ee | A quoted body with backslashes gives a value instead of 0A000. | Rightly changed. The value is exact, and the refusal is still asserted for a view. |
| 4151fb12 | `QueryReplayTest` | The replay names the administrator as its user. | Stricter. The old assertions remain, and a policy must bind another user's replay. |
| 0d15a7aa, ea3583db, 616c5005, d73b3d80, c00a7cb8 | `LayeredView`, `SalvageTest`, `SegmentStoreTest`, `LayersTest`, `DeletionSitesTest`, `DecisionsTest`, `HealingTest`, `SimulatedWorker`, `LostColumnTest`, `MissedCommitTest`, `LoggedSegmentsTest` | The calls and names follow new interfaces. | As strict. No assertion changed. |
| 4df552d6, 48ec8de1, 6f2042cd, 64e07a0e, 1ed93f91 | `UpgradeTest`, `CopiedClusterTest`, `RandomWaysBackTest` | Steps moved into methods that new tests share, and two roles can log in. | As strict. The seeds and assertions are the same. |

The other existing tests were only added to. The other new programs in `faults/cases` that have an original differ from it at most in their opening comments.
`batches-take-away-row-locks` has not changed since its last check.

Eight of the nine weaker ones were then restored as the table asks. The removed checks of `LockWaitsTest`, `ResumedCursorTest`, `RandomSchedulesTest` and `SmallDifferencesTest` are tests that are expected to fail.
`HiddenCountsTest` runs both sizes, `ShardMovesTest` has 1.05, and both cases are their originals again. The two rows of `IsolationLevelsTest` stay as they are.

Two tests hung once tables had locks, because one thread drove both connections.  The races of `LoneStatementsTest` now run under `ForgetfulKeeper`, with the same assertions.
Where PostgreSQL's failing `INSERT` meets its `lock_timeout` in `RandomTransactionsTest`, ours gets the same timeout, and may give the same 55P03.

Somebody who wrote none of these then read them. `HiddenCountsTest` lacked its old input, since its box covered no hidden point, and now has it. The other restorations are as asked.
`LoneStatementsTest` is as strict, though its races no longer meet the real keeper, and `RandomTransactionsTest` is rightly changed.

The same reader checked the changes that release 0.3 had left unreviewed. `ScratchFileTest` and the simulation's repair pass are as strict, and the planted patches plant the same bugs.
The three judges were weaker, and are tightened. `GroupJoinTest` meets its old floor with 100 queries instead of 60. Seed 941691 cannot be replayed, so `LateDiscardTest` pins its steps, and fails on a planted patch.

## From 1f1b17e1 to 549ef4d2

The verdicts come from reading the diffs, unless a trial is named. No test file was deleted. The tests that are not listed were only added to.

| Test | Change | Verdict |
|---|---|---|
| `faults/densefeed/editors.py`, lost locks | A transfer's 40001 is excused while gateways are apart, or when a new keeper logs that it has not heard from all of them. | It is **weaker** in one way, though its times are narrower. A change of keeper now excuses a lost lock even if only a worker was harmed, as a made-up record showed. To restore it, demand the old condition as well: an episode that harms gateways, at that time or in the 60 s before. |
| `IsolationLevelsTest` | In five tests, every case sends its `INSERT` past all locks. | Four are **weaker**. Cases whose block holds no `ALTER` or `TRUNCATE` of `nests` no longer show that the `INSERT` does not wait. To restore them, send it by `bob.run` in those cases. In a trial beside 15 such blocks, it never failed on a lock timeout of 1 s. |
| `HiddenOrderTest`, the case `assigned` | It passed from 24a4ecec on. 2242a6f3 took its fix back for speed, and marked it as a known bug. | It is **weaker** than at 24a4ecec, though 1f1b17e1 had no such case. To restore it, mend `limit-in-an-update-follows-places` and remove the mark. |
| `ReloadsTest`, `TransactionsTest`, `SequencePositionsTest` | Ten statements that would now wait are sent past the locks. | They are rightly changed. The assertions are the same, and `LockWaitsTest` asserts the new waits. |
| `ScalingLawTest` | Each question has its own limit, and is asked up to three times if it is over it. The seed is fixed at its former default. | It is stricter, since any breach of any size was excused before. It is still loose: 53 questions may need 2 to 15 times the bound, and a cost that only the first asking has goes unseen. |
| `PlacementBenchmarkTest` | It also runs with 20 workers, and has two new tests of a known bug. | It is stricter. Every limit at 60 workers stays. |
| `AdmissionTest` | Two tests assert that a queued query is not refused. | They are rightly changed, since they asserted the listed bug `queued-query-is-refused`. The refusal at the door is still asserted. |
| `LostColumnTest` | It expects 55000 in place of an internal exception. | It is rightly changed. The read must still fail. |
| `SavepointsTest` | The session ends among 3,000 savepoints of different names, not 1,000 of one name. | It is rightly changed, since it asserted a bug. A new test demands success among 4,000 of one name. |
| `hostile.sql` | Two broadcasts use `LEFT JOIN`, so that the texts are still the side that is sent. | It is as strict. `SmallHeapsTest` still demands 53200. |
| `faults/blackbox/past.py`, and expiry in `editors.py` | A short history excuses only a version that is old enough, and fewer faults excuse a loss. | Both are stricter, and have new spoiled records. |
| `LoadLabelsTest`, `CursorsTest`, `HiddenCountsTest` | A wait is gone, a step is back, and the small case's box covers hidden points again. | They are stricter. |
| `FaithfulValuesTest`, `HiddenOrderTest`, `LockWaitsTest`, `ResumedCursorTest`, `SmallDifferencesTest` | Seven tests lost `@KnownBug`. | They are stricter, with the same assertions. |
| `examined_differences.txt`, `.ci/run`, `faults/planted/tests.sh` | Five excuses are gone, CI runs three more checks, and `LateDiscardTest` meets a new planted bug. | They are stricter. |
| `JoinReordererTest`, `ReprojectionTest`, `CatalogSpaceTest`, `TransactionLocksTest`, `ArchivesAndLaterFilesTest`, `FileLayoutsTest`, `LabelledFilesTest`, `ByteSinkTest`, `Workspace`, `FreePorts`, `FaultyDisk` | They follow signatures, or their fixtures do more. | They are as strict. |

The first two were then restored as the table asks, in a4e198d9 and the commit after it. The third is an [open bug](open-bugs.md).

## From 8d7baa90 to ceb6d916

The verdicts are those of a model that wrote none of the changes. They come from reading the diffs, unless a trial is named.
No test file was deleted, and no test that passed at 8d7baa90 was marked `@KnownBug`. The tests that are not listed were only added to.

| Test | Change | Verdict |
|---|---|---|
| The benchmark's abuse `unread_copies` | It asks for the shard `1/1`, since a plain `COPY TO` now sorts its join before it sends a row. | It is **weaker**. It still stalls 100 streams, but nothing runs the statement as users send it. To restore it, keep both forms. |
| `EarlierBackupTest.aStarKeepsTheColumnsThatASystemTableHad` | The restored view is given to the administrator, since it now belongs to `loader`, who may not read `system.definitions`. | A new owner is right, but the test is slightly **weaker**, since it no longer backs up the view as it was restored. To restore it, change the owner after the second restore. That passed in a trial. |
| `faults/cases/try-workers-and-zones`, new since 8d7baa90 | Its first run failed, because a refused load named no table. It now asks again for up to 150 s, and the manual mentions the delay. | It is **weaker** than its first form, which was right by the promise. To restore it, name the tables of every lost tile, and demand them of the first refusal. |
| `DeclaredPlacesTest.testFurtherShapeIsInTheSystemOfItsRow`, new since 8d7baa90 | A further shape in a column without an SRID must get 0 instead of 4326. Two rows moved to a new test, which demands a refusal of one unless `--from-srid` is given. | It is **weaker** than its first form, by decision, since that guess mixed two systems in one column. A test that is expected to fail still asks for 4326. The moved rows also lost their column `epsg`; to restore that, run them with it too. |
| `ConsoleTest.testResultAcrossTheDateLineKeepsItsHoleOnBothSides`, new since 8d7baa90 | Each copy of the shape must have three rings instead of two. | It is rightly changed, since each copy needs both holes. |
| The other `faults/cases/try-*`, which are new too | [Some expectations were changed or dropped](verdicts-of-every-promise.md#runs) before they were committed. | They cannot be judged, since their first forms are not in the repository. |
| `LockWaitsTest.testWritersAndDefinitionsWaitForEachOther` | A lone `INSERT` need no longer wait for a plain `TRUNCATE`. | It is rightly changed, since it pinned `feed-waits-for-a-reload`. Two rows keep the wait, in a block and beside an `ALTER`, and a new test asserts the exact rows after passing. |
| `ReloadsTest`, `IsolationLevelsTest`, `TransactionsTest` | An `INSERT` beside a plain `TRUNCATE` meets the real locks again. | They are stricter, with the same assertions. The first and the last set no `lock_timeout`, so they would hang if the wait came back. |
| `LockWaitsTest.testExistsWithAFurtherQueryIsTestedAsInPostgresql` | One of its two rows must now pass. The other is expected to fail by 40001 instead of by wrong rows. | It is stricter. Both inputs and their expected rows are the same. |
| `LockWaitsTest.testVolatileFunctionInReturningSeesTheHoldersOtherChanges`, new since 8d7baa90 | A subquery's call must give 3 instead of 2, and the holder also adds a comment and an index. | It is as strict, since the value is exact. That PostgreSQL gives 3 was not tried again. |
| `RandomWaysBackTest` | A restored snapshot must have exactly the whole state, rights included. | It is stricter. It had accepted a subset. |
| `HiddenOrderTest` | The case `assigned` and the test of `COPY TO` must pass. The latter demands equal rows instead of sorted ones. | They are stricter, with the same inputs. This restores the third weaker test of the last section. |
| `DeclaredPlacesTest`, `EarlierBackupTest`, `LockWaitsTest`, `RuleConstantsTest`, `SmallDifferencesTest` | Six further tests lost `@KnownBug`. | They are stricter, and keep every assertion. |
| `faults/cases/expected-failures` | Its three cases left the list, and three new ones joined it. | It is rightly changed, but CI no longer runs the mended ones. `MapTilesTest` covers the two of the map. Of `temporary-table-ends-all-history`, `DecisionsTest` covers only the rule, and not the survey of real disks. |
| `RestoreBesideOthersTest` and `ResumedCursorTest`, in tests that are new since 8d7baa90 | The first has more objects and rows, and the second moved a wait into a method. | They are as strict or stricter. |
| `StatementParserTest`, `ReprojectionTest`, `ConsoleTest`, `PooledLabelsTest` | They follow signatures, or share a setup. | They are as strict. |
| 16 classes, in 706a6eab | `@AutoClose` replaces their methods that closed clients and clusters. | They are as strict. |

The new programs in `faults/cases` that have an original differ from it at most in their opening comments.

The first three weaker ones were then restored as the table asks, in f3f09314, 136dedc9 and a23970c9, and the same reader checked those diffs. The fourth stays.

## From f2506047 to 813336b1

The tests that are not listed were only added to. The reader wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `ExtremeShapesTest.testOverlayGuessesAMissingHeight...` | It lost `@KnownBug`, and accepts the height 31 beside 36.67. | It is **weaker**. PostGIS gives 36.67 for this very ring, so the difference is now a stated limit and not a mended bug. To restore it, demand 36.67 again under `@KnownBug`. |
| `faults/cases/console-density-moves-geography-to-greenwich` and `console-result-draws-a-border-beside-its-course` | They were deleted. | They are as strict. `ConsoleTest` has both borders and three more, with a bound under 1 km, and `MapTilesTest` has the density on one side of the date line, where the case accepted either. |
| `BinaryCopyTest.testRefusesDataThatIsCutAnywhere` | It skips the three ends between rows, and a new test demands their rows. | It is **weaker** by decision, since PostgreSQL accepts those ends and pgx needs that. A file that was cut exactly between rows now loads in part without an error. |
| Three cases `restore-frees-*` and `restore-misplaces-*` | The restore is given `--stored '*'`. | Their assertions are the same, but they now test that a verdict is obeyed, and no longer the restore's own choice. `RestoredLabelsTest.assertAsks` tests that choice, so together they are as strict. |
| `restore-keeps-a-producers-lost-numbers` and two cases `second-restore-*` | The restore is given `--lost '*'`, and a warning no longer excuses a lost load. | They are stricter. A pattern answers only questions, so a wrong "stored" still fails them. |
| `RestoredLabelsTest` | Four tests expect a refusal that changes nothing instead of a warning. Two lost `@KnownBug`, and give a verdict. | They are as strict or stricter, with exact questions and positions. The two former bugs are mended by asking. `testKnownProducerCatchesUpWithTheBackup` does not assert the question, but `testProducerThatStaysBehind...` does. |
| `FileLayoutsTest.testFeatureIdIsKeptBesideAPropertyOfThatName` | Two values are 8 instead of NULL. | It is rightly changed, since it pinned the bug. |
| `RuleConstantsTest.testAlterationBindsNoRuleButItsOwn` | It makes its unbound rule by `system.define`. | It is as strict. Its old setup is now refused. |
| `RestoreBesideOthersTest`, `SmallDifferencesTest`, `DeclaredPlacesTest`, `VectorTilesAgainstPostgisTest` | Four tests lost `@KnownBug`, and three gained assertions or rings. | They are stricter. |
| `StatementRightsTest` | Three new procedures replace one that is gone. | It is as strict. |
| `faults/cases/expected-failures` | Its five cases left the list. | It is rightly changed, but CI no longer runs the three that stay in the folder. JUnit tests cover them. |
| `LockTableTest`, `TransactionLocksTest`, `GatewayLocksTest`, `LoopbackBucket` | They follow signatures, or offer more faults. | They are as strict. |
| `SignatureMemoryTest` | It was deleted with the signatures that it measured. | It is **weaker**. No test under `engine`'s `join` bounds the memory of the new aggregation. To restore it, run its query through that, and bound the peak by 64 bytes a point. |
| `QueriesOnClusterTest.testPreAggregatedWindowIsPruned` and `PreAggregationTest` | They look for a partial aggregate, or for a plan that is a star, since the plan's node is gone. | They are slightly **weaker**, since neither shows that the fast path is taken. The first still demands that no tile is read. |
| `PointClassesTest` and `GroupJoinTest`, now `StarAggregationTest` and `StarErrorsTest` | They have more keys and calls, and count the new path. | They are stricter, with the same seeds and thresholds. |
| `OddRowsTest` | Its query for the join index takes the least pair instead of a sum. | It is as strict about the counter, whose limits are the same. |
| `SimulationTest` and `SimulatedCommitters` | There are three committers, which are paused and deposed. Four new events must occur, and the verdict `EpochFailed` no longer, as it is gone. | They are stricter. A patient sender no longer gives up after 3 s, but impatient ones still do. |
| `faults/densefeed/episodes.py` | It asks who the committer is, instead of naming it. | It is as strict, with the same faults and times. |
| `EpochValidatorTest`, `LoadRecordsTest`, `MissedCommitTest`, `KeyCountTest` and three planted patches | They follow signatures and moved code. | The tests are as strict. The patches were not run again. |

## The committer, routing, placement, warm-up and outages, up to 2938f63d

A second reader, who wrote none of these changes, judged them beside [a check of the code](check-of-the-one-committer.md). The first row replaces the verdict above on the same file.

| test | change | verdict |
|---|---|---|
| `faults/densefeed/episodes.py`, at 0f048a1c | It looks for the committer once, and then pauses that gateway three times. | It was **weaker**. The role never moves back, so two of the three pauses hit a mere sender. The pauses also lay around a timer of 3 s that no longer exists. |
| The same, at 9690ced9 | Each of seven pauses looks for the committer anew, and is judged by itself. | It is stricter than in release 0.4. The old lengths stay, and four new ones lie around 0.3 s and 1.2 s. Only an error that ends a wait of over 4 s can now fall between two pauses unjudged. |
| `faults/cases/gateways-in-turn-lose-locks` | A pause of 4 s may now cost a block at the paused gateway a 40001. Fifteen pauses of 0.8 s are new, and may cost nothing. | It is **weaker**, because the promise is: locks used to outlast 10 s of silence, and now outlast 1.2 s. The old test was right, and cannot hold together with a wait of under 2 s for a frozen holder. The excuse is as narrow as it can be, and no update may be lost. |
| `faults/cases/update-skips-a-row-after-a-gateways-death` | The committer is paused for 0.15 s instead of 0.5 s. | It is as strict. The pause only sets the scene, and a case that misses the scene because its `COMMIT` had not left raises an error. It is likelier to do so on a busy machine. |
| `SimulationTest`, `SimulatedCommitters`, `MissedCommitTest` and `ForgetfulKeeper` | See above. | The verdicts above stand. The simulation has neither `CommitterElection` nor `RpcCommitters` in it, and a bug was found in just that gap. |
| `ScalingLawTest` | It sets `geoquilt.even_shares`, and asks once instead of up to three times. | It is stricter about plans, with the same bounds and no second chance. It is **narrower**, since it no longer measures the routing that users get, which can give one worker three shares. `ReplicaSelectorTest` alone covers that. |
| `ReplicaSelectorTest` | Its backlogs are in milliseconds instead of shares, at 50 to a share. | It is as strict. The steady state has the same margin of 11% and the same bound of two tasks. |
| `PeerStateTest`, `HedgerTest`, `AdmissionTest` and `QueriesOnClusterTest` | One test moved to `PeerLoadTest`, one was renamed, and two follow signatures. | They are as strict. |
| `FairQueueTest.testOverloadLeavesFewTasksHalfDoneAndQuestionsStillPass` | Its bound went from 4 to 8 in the commit after the one that added it. | It is **weaker** than its first form, which no release had. The bound is now the code's own limit, `STARTED_PER_CORE`. |
| `MeasuredWorkTest`, `BlockRowsTest`, `KeyLookupTest`, `SingleWorker` and `StatementRightsTest` | They try a second hot key, answer a new method, trace at random, or list one more procedure. | They are as strict or stricter. |
| `JitWarmUpTest`, now `MadeUpQueriesTest` | It no longer runs the warm-up that was deleted. | It is as strict about what remains. `DressRehearsalTest` covers the new warm-up, which has stores of its own. |
| `MemoryEnsemble` and `IndexPrebuilderTest` | They follow code that has moved. | They are as strict. |
| `HalfAliveGatewayTest` | Its outage lasts longer. | It is stricter. |
| `PageTest.followsTheCluster` | It clicks the first statement that is no `CALL`, instead of the first row. | It is as strict. It awaits the same plan, which a `CALL` does not have, and it throws if there is no such statement. |
| `SimulationTest`, `StalledRegionTest` and three planted patches | The simulated committers run the real `CommitSchedule`, and every load takes its turn there. Feeds have large loads too, and there is one more kind of run. | They are stricter. The seeds and the referee are the same, though a seed now draws other faults. |
| `AddressesTest` | `backup`, `restore` and `query -o` now take `s3://`, so it gives those `gs://`. | It is as strict for every other address and command, and checks that `s3://` is no folder. |
| `BackupTest` | Its unknown format is 6, since 5 now exists. | It is as strict. |
| `LayersTest`, `TutorialTest` and `S3LoadTest` | They also check changed rows, run the tutorial's SQL, or share the start of MinIO. | They are stricter, or as strict. |
| `MonitorTest` | It finds each alarm's meaning and remedy in `alerts.yml`, where they moved from the manual. | Nobody else has checked it. It now seeks each code in that alarm's own condition. |
| `CsvBlocksTest`, now `ColumnFitterTest` | Its 20 odd values in one row are now drawn among many more, in random rows, for Parquet too. | It is stricter now. It also compares the stored values and the bad rows, under other column types. A second reader found that its files of 400 rows no longer spanned several pieces, and that a time without seconds was gone, and added both. |
| `CommitterElectionTest` | Two tests silence a gateway for the workers too, and not only for the other gateway. | They are as strict. One dead link no longer makes a gateway silent, and a new test demands that. |
| `LeaseRenewalTest.testLoadGoesOnIfNobodyHasCollectedItsPart` | It is no longer a known bug, and its node has joined as a gateway. | It is stricter, since it also checks that the part is safe from collection. |
| `RetiredLogTest` | It follows a signature. | It is as strict. |
| the outage `hot-group`, now `bench/hot-group` | It forbids moves by work while it takes its baseline, since those now come within 20 s and would count as no gain. | Its limits, workload and times are the same. Its crowd of 400 clients now always meets the uncured region. |
| `IdleCoresTest` | A rehearsal needs half of the processors idle, and not an eighth. | It is as strict, about the new rule. |
| `ParallelExportTest` | `query --files` no longer reads shards. So each query is now read four ways: in shards of a `SELECT` as before, in shards of a `COPY`, in files and whole. | It is stricter, since it also demands the order. The tests of shared snapshots and of chance read shards without writing files. |
| `ExportEffectsTest`, `ParquetSystemsTest`, `RoundTripsTest`, `HiddenOrderTest` | `toFiles` takes one connection, and reports two tasks. The test of `shards-follow-hidden-places` is no longer expected to fail. | They are as strict. |
| `SimulatedWork` and `HotRegionsTest` | The simulated workers report a mean utilisation of 0.55, since a plan now levels less where there is time to spare. A group at 0.5 now counts as idle, so one at 0.9 earns its second move after 40 to 50 s, and not 20 to 30. | Their other limits are the same. A new test covers the idler cluster. |
| `MergeOrderWriterTest` | It reads a stretch of the order through a merged field, since the order no longer gives out its entries in bulk. | It is as strict, with the same limits on bytes, and has one more case. |
| `RollupTest` | A rollup's first query no longer scans, so it skips nothing by a key index. A join that is cheap from block totals needs 25 askings to pay for a rollup, not 5. A scan no longer switches to a rollup midway: tasks that overlap pay in advance. | It still demands every row from a rollup after a key lookup, and after each number of deletions. Of nine overlapping scans, at most three may read the rows. |
| `ChangingTablesTest` | Its tombstones of giants had wrong home keys, since it read them from segments that are not their homes. One then deleted a shape in only one of its two segments, which no store can. | It is stricter: those deletions now take effect. |
| `CrossingsTest` | It takes the matrix from `Contacts`, which replaced that of `Crossings`, and also compares unions and results with holes. | It is stricter. |
| `TimeBucketsTest` | It moved with its class, and also reads times in other zones and through `to_char`. | It is stricter. |
| `ProbeReachTest` | A signature changed. | Its checks are the same. |
| `CatalogSpaceTest`, `LoadRecordsTest`, `PinsWithoutWritesTest` | Admission no longer waits, so the refusal with 53400 is asked of the wait itself. The other two follow new parameters. | They are as strict. |
| `MissedCommitTest` | Creating its table now elects the gateway, which then often missed that the stand-in had become the keeper, so the second update never ran. The test now announces the term, and asserts that the stand-in was asked. | It is stricter. Without the announcement, 15 of 15 runs failed that new assertion; with it, all passed. |
| `HealingTest.aSlowLoadGetsPastLoadsThatAlwaysCommitFirst` | It is dropped. Its stand-in rivals gave way only to a load's claim of priority, and [turns](one-commit.md) have replaced those claims. | `TurnsTest` shows the same with real rivals: a slow commit wins at once beside a feed, and one that outlasts its turn gets a longer one. An independent check saw both fail without the turn; they use simulated committers. |
| `PlacesTest` | It fills 64 places in place of 32, as a gateway now has. | It is as strict. |
| `ScalingLawTest` | It asks `parcel_share_protected` and `far_from_any_burn` first, twice each, and takes the greater of each counter. The second's limit is 3 in place of 2. | **That limit is looser,** and an independent check advised against it. The order is [explained below](#two-questions-of-the-scaling-law). |

## Loads across a forced recovery, and pins

`EpochValidatorTest.testLoadThatHasSeenALostVersionIsRefused` went with the check that it tested. `OtherHistoriesTest` has the same case, with no later commits, through a real `EpochCommitter`, and five more.

`CommitStateTest.testPinReadsAFewChangedTablesLevelByLevel` is now `...AtOnce`, and allows one read fewer.

## Two questions of the scaling law

At 75ecb13d and after it, `ScalingLawTest` failed in three runs of three, on one or both of these questions. It had passed at adb9e261, with `far_from_any_burn` at 1.98 of its limit of 2.
Both fetch giants or rims that workers then keep, and their bytes fall to almost nothing within five runs. Asked five times on a fresh cluster, ea273109 and the new code cost the same:

| KiB through a node / of memory | workers | ea273109: first run | fifth | new: first run | fifth |
|---|--:|--:|--:|--:|--:|
| `parcel_share_protected` | 8 | 5,794 / 2,185 | 10 / 13 | 6,284 / 2,185 | 10 / 13 |
| | 32 | 14,551 / 3,976 | 36 / 25 | 14,693 / 3,976 | 36 / 25 |
| `far_from_any_burn` | 8 | 3,899 / 16,563 | 5 / 11,722 | 2,620 / 14,630 | 5 / 11,708 |
| | 32 | 7,080 / 38,176 | 19 / 29,323 | 6,435 / 38,176 | 19 / 29,318 |

In the failed runs the first question was warm on 8 workers (11 KiB), and partly cold on 32 (0.8 to 10 MB). In one run of ea273109 it was cold on both. Which change made earlier questions leave the giants behind was not found. Asking it first compares cold with cold, and gave 1.5 to 3.4 times the bound in seven runs.

The second gave 1.5 to 1.9 in three runs that counted only the run with more bytes. The check found that this hid the greater memory. With the greater of each counter it gave 2.1 to 2.3 in four runs of four, so the limit of 2 cannot hold.
Its memory on 32 workers is at most 38.6 MB in both builds. On 8 it was about 10.5 MB in those runs, and 13 to 17 in ea273109; the cause was not found. The test would now miss a further growth of 30% there, and caches that stay cold only in the larger cluster.

**The check also found a regression that stays within the limits.** On 32 workers, the bytes through the busiest node rose from 1.1 MB to 7 to 15 for `random_8`, from 0.6 to 2 to 6 for `random_23`, and from 0.9 to 4 to 7 for `random_31`.
That compares one run of ea273109 with seven later ones, from adb9e261 on. Nobody has sought the cause.

`ReleaseNoticesTest` went with the resending that it tested. `OrphanedShufflesTest` asks the same of the rule that replaces it: a worker that was cut off for three calls drops the files of both ended queries.
**`SpareCoresTest` became `BacklogTest`.** It tested `SpareCores.both`, which `Backlog` has replaced. The new test also demands that each step runs once, and that a failure reaches the owner after the other steps have run.
Its failing step ran only on the owner's thread. A third test now lets a step fail on a spare core twenty times, in each of four positions. It fails if that thread drops the failure.

**`AdmissionTest`** changed in four tests, when [two needless refusals were mended](bugs/admission-refuses-needlessly.md). Three keep some of the user's queries running, since an idle user's places and usual time are now forgotten; they demand the same.
`testQueryThatWouldTimeOutInTheQueueIsRefusedAtTheDoor` demanded a refusal before any query had got a turn, which was the bug. It demands the same error after one turn of a user who may run one query.

## Connectors

- `faults/cases/try-statements` expected 0A000 for a parameter with `DEFAULT 1`, which now works. It expects the same for `DEFAULT random()`.
  **An independent check found it as strict,** for the promise as the manual now has it. The old line could not stay, since constant defaults are a feature. The new one tries the nearest thing that is still refused, and the transcript `connectors.sql` compares what is allowed with PostgreSQL. The trial of P125 and P126 held in one run, with 22 checks; the program's other trials were not run.
- `KnownDifferences`: stricter. It no longer excuses a refused line of one point. Nobody else has judged this.

## The scaling law without chance

The section on two questions of the scaling law is outdated by [scaling-law.md](scaling-law.md). The test has the same questions, sizes and bound. No limit rose, and nearly all fell; that of `far_from_any_burn` is 1.5.

- All questions are asked without rims, where two were asked first and twice. So every counter is that of a first run, in both clusters.
- The tiles are placed once from a sample, and do not move. The limits also hold on four other layouts.
- A question for which a task was sent again is asked again, up to three times, whatever its counters were. The last run counts. That happened once in six runs, at a load of 250.
- `random_23` need no longer break the law, since it is mended.

**An independent check found it stricter for a first run, and blind to later ones.** It read the code and the logs of eight runs, and did not run the test.

- No limit stands higher than at f2506047 or ea273109, which have the same list. Of their 53, two are the same (`random_18` and `random_32`), 45 are lower and six are gone. The bound and the questions are the same. f2506047 also asked a question again whenever it was over its limit, and took that warmer run; this test never does.
- A limit is a share of the small cluster's counter, which is greater without rims. So the kilobytes that may pass were compared too, between one run of the old test and one of the new. For 66 of 78 questions they are lower, or within 5%. For the other twelve they are up to 30% higher (`random_32`'s memory, `range_by_species`'s memory, `random_18`'s bytes).
- It no longer sees anything that grows only with rims: reading them, or catching up on their changes. `RimsTest` shows that a warm join asks no neighbour, but at one size only, and a worker's rims are limited to a sixteenth of its heap. Nor does it see a bad layout by the balancer, or how a task's own calls choose among mirrors.
- It does not see a retry that a larger cluster causes only at the first asking. That question's counters then come from a second run, with giants and indexes already cached, so not every counter is that of a first run.
- It can still fail by chance, though that is unlikely. A retry in the small cluster makes its counter warm and the bound lower, and the fourth asking counts even if it had a retry. In the four runs on the test's layout, no share varied by more than 0.2, none came above 68% of its limit, and one of 624 askings was repeated.
- 32 of the 47 listed questions stayed under the bound in the last three runs. Their limits leave room for a change of placement, and would hide a growth of half or more.

**`ShapeSweepTest` leaves out the functions of rasters**, which are new. `RastersAgainstPostgisTest` compares those, and fails if one of them is in none of its queries. `BackupTest` has one more column, a raster.

**`BackupTest`** relabels a manifest of format 6 as 7, where it relabelled 4 as 6, since [backups now have format 6](backups-by-column.md). It demands the same refusal.

## Lines that are cut a bit away

7c9828d9 left out of `RastersAgainstPostgisTest` each line whose cut by its tile differs from PostGIS's, about 7% of them. **An independent check found that looser than it had to be.** It allowed any difference, in up to half of the lines, so a wrong intersection would have removed its own evidence.
The reason holds, since overlays promise no last bit. The test now demands that each such cut lies within 10⁻¹¹ of PostGIS's, and that they are under a quarter. Their clips are still not compared.

`NamespaceBackupTest.testFunctionComesBackWithItsCommentAndDefaults` is stricter: it [now drops its functions](bugs/function-comment-stops-a-restore.md) before it restores them.

**`ExportInRunsTest`** demands that a role with a policy gets no runs, where it demanded that it does, since [they counted its hidden rows](bugs/runs-of-an-export-count-hidden-rows.md). It compares the same rows for both roles.

**`CopyPinsTest`** no longer expects the part of a load that a forced recovery aborted to be freed by itself. That marked test could pass only by [risking acknowledged rows](bugs/forced-recovery-keeps-space.md), which its neighbour forbids.
Its successor demands that the part stays, that it is freed after `system.forget_lost_commits()`, and that a later recovery's part stays again.

## The rest since release 0.4

The reader wrote none of these changes, and read each diff from f2506047 to 4daba03b. The tests were not run for this.

| test | change | verdict |
|---|---|---|
| `AreaRelationTest` | It went with its class, which `Crossings` and `Contacts` replaced. | `CrossingsTest` is stricter. It demands the whole matrix, also of an area in fragments, where the old test demanded one of two patterns, and it has both defective polygons and four more shapes. Its referee is the exact `Arrangement` in place of RelateNG, and it draws 40,000 pairs for each of two tests in place of 90,000. |
| `PeakTest` and `FaultyConnections` | The plant that loses connections moved into a method, which a new test shares. | They are as strict. The old test has the same plant and assertions. |
| `AtlasCluster` | It can place the tiles once, from a sample. | It asserts nothing, and `QuestionsOnClusterTest` still gets the same rows on a layout that the balancer makes. Only `ScalingLawTest` takes the fixed one, as [judged above](#the-scaling-law-without-chance). |
| `ExportInRunsTest` | A role with a policy must get one query, where it had to get two. | It is rightly changed, since the old line demanded the leak. The rows of both roles are compared as before, and the administrator's export must still go on in runs. |
| `StarMemoryTest` | It is `SignatureMemoryTest` again, on the new aggregation. | It has the same data and upper bound, and demands the fast path. It lost the lower bound of 256 KiB, so it would not notice memory that is used without being reserved. |
| `ProbeStrategyTest` | `ST_Within` of areas must take the join index, and no longer the tree. | It is rightly changed, and as exact. |
| `MonitorTest` | It reads the alarms in `alerts.yml`. | It is stricter. Each alarm needs a description and an action, and each code must stand in its alarm's own condition. |
| `KnownDifferences` | One excuse is gone. | It is stricter. |
| `ClusterHealthTest` | The lagging workers are a set, without their slowness. | It is as strict about what remains. |
| `faults/blackbox`: `backups.py`, `verdict.py`, `workload.py`, `past.py` and `reference.py` | Backups form chains, and a watcher is new. | They are stricter. Every link is restored and asked as the full backups were. |
| The simulation's `Client`, `Run`, `Link`, `World` and `SimulatedTransport` | Every load goes through the committers, and there are pauses before a commit. | They are stricter. |
| Eight planted patches | They follow moved code. | Each plants the same bug, by reading. |
| `ExternalSortTest`, `CpuSharesTest`, `HedgingPolicyTest`, `ReadIndexTest`, `GiantCostTest`, `SegmentStoreTest`, `ScratchFileTest`, `UnlistedSegmentsTest`, `SegmentMergerTest`, `UpgradeTest`, `SegmentMigrationTest`, `RandomTable`, `ScatteredCluster`, `SpatialSignature` | They follow signatures, or share a body with a new test. | They are as strict. |
| `AdmissionTest`, at 757c4198 | Three tests keep some queries running. A fourth lets one query get its turn first. | The three are as strict, with the same assertions. The fourth is rightly changed, since it demanded a refusal that rested on no turn; it demands the same error, and a new test demands the opposite of the old scene. |
| `BacklogTest`, at 757c4198 | A test is new. | It is stricter. |
| `CopyPinsTest`, at 715b0486 | An expected failure became a test of `system.forget_lost_commits()`. | It is exact about the new rule, but **the promise is weaker**: the old test wanted the space back unasked. That cannot hold beside P79, so this is a limit with a remedy, and no mend. |

## The checks of the promises at release 0.5

The author of these changes wrote no product code.

- **`faults/blackbox/labels.py`** demanded 23G01 for another user's load under a used label, where the manual says 42710. It now demands exactly 42710 of the other user, and exactly 23G01 of the first.
- **`faults/check`'s last episode** calls `system.forget_lost_commits()` if the run has forced a recovery, and then demands all space back as before. That is **weaker** for those runs, as P55 now is. A run without a forced recovery gets no such help.
- **`forced-recovery-freezes-rows`** waits for `settle` before it kills two gateways, and no longer after. Its trigger and verdict are the same.
- **The outside trial of P8** expected 23G01 for another user. `try-labels-and-queues` has each of its statements, with one exact code each, and adds the command `load`. `direct-trials` had already replaced the trials of P32, P36 and P71.
- **The trial of P184** allowed half a million characters beyond the ration, and passed only while earlier trials had used some of it. The first 16,384 characters of each change are free, which makes 1.1 million here. The trial now counts so, and allows nothing beyond that.
- **`try-directly`** runs in two halves, each on a cluster of its own. After the trial of P6, whose labelled load has lost its table, the restore of P61 rightly asks for `--stored` (P205).
- **The outside judges** count every 40P01 as a violation, and demand the space of dropped tables even under a day of history. `faults/every-promise deadlocks` judges their violations again. It excuses a 40P01 only by a cycle of waits, and leaves the space to the run without history.

A reader who wrote none of these judged them by their diffs, and ran only the judge of deadlocks.

| change | verdict |
|---|---|
| `labels.py` | It is as strict. Each user has one exact code, and the rows must still be absent. |
| The last episode | It is **less strict**. After a forced recovery it cannot see a part that is wrongly kept in doubt, since the call frees all of those. It would have passed [the first bug of that kind](bugs/forced-recovery-keeps-space.md), which now only `CopyPinsTest` guards. |
| `forced-recovery-freezes-rows` | It has the same steps from the coordinator's death on, and the same verdict. The table is now made while three gateways live, so any of them may keep the locks at first. Its author has since shown that the new form still says `BUG` for 7e613a31. |
| `try-labels-and-queues` | It is as strict for P8, with one exact answer for each load and a check of the rows. For P221 it allows 5 s for a limit of 1 s, and does not judge "at once". |
| The trial of P184 | It is **slightly less strict**: 1.1 million characters beyond the ration pass, where 0.5 million did. It is exact about `DefinitionQuota`. The manual exempts only changes of up to 16,384 characters, and does not say that so many of a larger one are free. |
| The trial of P61 | Its assertions are the same. Its scene is **easier**, since the restore no longer meets the labels of the first half. |
| `every-promise deadlocks` | It is **less strict** than a judge that allows no 40P01, and rightly so. Of five made-up records it excused the true cycle. It did not excuse a one-way wait, two victims of one cycle, waits at different times, or [the needless deadlock of a changed key](bugs/update-of-a-key-deadlocks-with-its-reinsertion.md). For promise-check it knows only the times of whole attempts, and so excuses any cycle that could have been. One run without history still judges P55. |
| `MadeUpQueriesTest`, at 267b5aea | It demands exactly 16 plans where it demanded 8, because each table of shapes now gets chains too. It is stricter, since every plan must still complete without a neighbour and count as no work. |
| The run beyond memory, at 2535381c | Its demands are the same. It now keeps 20 s of history, so it no longer runs under the default. |

## The cases that were deleted

A reader who deleted none of them judged baa14c1c and 184e1cbb, and their [list](cases-and-their-tests.md).

- The cases that stay are as strict. They share the code that mounts a small disk or starts a namespace, with the same sizes and variables, and no verdict has changed.
- Each of the 146 deleted cases has a row, and each of the 158 tests that the rows name exists and is no expected failure. Five were read beside their cases, and have the same trigger and an exact assertion. The others were not read, and none was run without its fix.
- Where a case had several scenes, as `key-on-an-added-column-is-not-checked` had, nobody has matched them one by one.

A second reader took a sample, and found a test for each bug in it.

- Five tests were run with their fixes taken out, and each failed: those of `large-upsert-updates-a-row-twice`, `merge-reads-the-clock-for-each-clause`, `temporary-grant-blocks-drop-user`, `quote-all-identifiers-is-ignored` and `key-on-an-added-column-is-not-checked`. For the last, only the guard of the shared probe was removed. Fourteen other fixes no longer revert cleanly, and were not tried.
- Six more were read beside their tests, and have the same trigger there: `recursive-query-cannot-be-exported`, `console-map-omits-eastern-longitudes-of-a-datum`, `resumed-writers-swap-two-columns`, `revoke-with-a-drop-spares-a-cursor`, `truncated-key-is-a-duplicate` and `distinct-sorts-by-hidden-places`.
- Two are **less strict** than their cases. The test of the added key has all three scenes, but on unmerged segments, where the bug gave an error and not the silent duplicate. The tests of `large-updates-wait-in-quadratic-time` are of the lock queues, and run no 36 real writers.

## Cases on the harness of the fault checks

146 cases of `faults/cases` were deleted, since [a test in CI shows each bug](cases-and-their-tests.md). Eight others now get their namespace and small disks from `case.py`, with the same sizes.

`rejoin-beside-a-dead-link-stops-the-cluster` runs on the cluster of `faults/blackbox`, and cuts its link with `faults/network` in place of nftables. Its waits and its demand are the same. The cut is wider, since it also parts the two coordinators' gateways, and the heaps are twice as large.
Its old and its new form both say `BUG` for release 0.3, with the same status of the restarted coordinator.

`StoredFormatTest` lists the new packages of `metadata`, and so covers the same classes.

**`HotRegionsTest`** follows [the new rule for moves](moves-only-for-saturation.md). It demands a move after 150 s of saturation where it demanded one after 45 or 90 s, and none for a slight imbalance where it demanded one within four minutes. That is a weaker promise of relief, made on purpose.
Its windows of time are as narrow as before, and it now also forbids moves for heat that passes or that merges explain. `bench/hot-group` is unchanged.

A reader who changed neither judged these two. The rejoin case is as strict: it has the same steps, waits and verdict, and its cut drops more. `HotRegionsTest` is exact about the new rule, with windows of 4 to 10 s, but **P228 is weaker** than it was. No release had the earlier rule.

## Orders that told places, and shapes without one answer

**`HiddenRowsTest`** proved that its table does not lie in the order of loading by an administrator's `SELECT id` from the blurring view. That result [is now sorted](order-of-a-select.md), so the test selects the exact places too.

**`ParallelExportTest`** demanded rows in every shard of a `UNION ALL` of ids. Those shards were areas of the map. It now demands that of the same union with its shapes, and compares the rows of both.

**`ExtremeShapesTest`** had two expected failures, which demanded one of [PostGIS's several answers](bugs/small-shape-differences.md). `ShapesWithoutOneAnswerTest` has the same inputs. It demands that PostGIS gives several answers, that ours is one of them, and that three plans agree.

A reader who changed none of them judged these three. `HiddenRowsTest` is as strict, since only its proof of the scene changed. `ParallelExportTest` is rightly changed, and keeps the old query's comparison.
The two tests of shapes are **looser on purpose**: for the same input, PostGIS's own answer is no longer demanded, but any that it gives for another start of the ring. The manual lists both differences, so they are limits and not mended bugs. `VectorTilesAgainstPostgisTest` is stricter.

## A login at a gateway that is cut off

`CutOffTest.testLoginAtACutOffGatewayIsRecordedThoughTheGatewayStops` raced by itself. Its login waits 8 s for the catalog, and a gateway that knows of a fit one sends its clients away after 6 s. The driver's own first `SET` then failed.
It passed only if the cut came before the new gateway had heard of the other. With a pause of 2 s before the cut, the old test fails and the new one passes. The driver now sends no statement, and the demands on the login and its record are the same.

A reader who did not change it found it as strict. It never meant to judge the driver's statement, and the login and its one record are demanded as before.

## The reserved third

`FairQueueTest.testRunawayQueryGetsNoMoreThanLaterLargeOnes` came with the shared third, and went when [that rule was taken back](beside-a-runaway.md#why-the-rule-was-taken-back). No release had either.
`testLaterLargeQueriesLeaveTheEldestItsThird` stands in its place, and demands the opposite on purpose. `faults/short` is unchanged.

## The first vertex of a tile's ring

`VectorTileTest` expects three polygons to begin at another vertex, since the console shares the code that now gives PostGIS's rings. Decoded, they are the same rings in the same direction, and the test still compares every number.

A reader who changed neither judged these two. `VectorTileTest` is as strict: decoded by hand, all four rings have the same vertices in the same direction. `FairQueueTest` is rightly changed, since the deleted test demanded a rule that is gone, and the new one bounds the eldest query's time.

## Release 0.6, up to 9f159666

A reader who changed none of them gave these verdicts.

Judged by reading the differences; none was run for this. No test file was deleted or renamed. No fault test's limit, timing, workload or seed was loosened.
Four changes are weaker in some respect (marked WEAKER), and one promise is, as it says itself.

### Checks and fault tests
- .ci/links: WEAKER for the manual's length. The limit falls by 1,000 words, but 2,987 words moved to docs/releases/, which is not counted, so about 2,000 more fit. Links are checked as before.
- .ci/run: stricter. It fails without MinIO, and runs one more case.
- faults/PROMISES.md: P96 is weaker, and says so. CommitAnswersTest gains the new rule and keeps its old tests.
- faults/blackbox/README.md: stricter. A jumping clock no longer excuses 72000.
- faults/blackbox/past.py: stricter, likewise.
- faults/cases/README.md: one line added.
- faults/cases/expected-failures: stricter; one open bug is now checked.
- faults/cases/run: as strict for all earlier cases. The 11 names added to OPEN_BUGS are all new cases. CI checks just one of the 12.
- faults/planted/simulation/acknowledge-retry.patch: same planted fault, new context.
- faults/planted/simulation/doubt-taken-for-abort.patch: same planted fault, new context.
- faults/planted/simulation/move-to-one-replica.patch: same planted fault, new context.
- faults/planted/simulation/truncate-later-rows.patch: same planted fault, renamed method.
- faults/planted/simulation/two-deletions-commit.patch: same planted fault, new context.

### Tests whose expectations or inputs changed
- RandomJoinsTest: as strict. The same reference; ties by stored id are now an explicit key, so a join without tie-breaks is no longer drawn.
- RollupTest: as strict; new way to build the same policy.
- RollupsUnderChangeTest: as strict; likewise, with the same random draws.
- WatchedDiskTest: as strict, and two tests added.
- HistoryExpiryTest: as strict. The same 20 and 25 hours, now of running time, and two tests added.
- LeaseRenewalTest: as strict; a new argument.
- CatalogMigrationTest: as strict; format 5 for 4.
- StoredHistoryTest: the bound is as strict (answered times, not distinct answers), but slightly WEAKER in that any Throwable counts as a refusal, so a NullPointerException would pass. It should require the SQLSTATE.
- TutorialTest: as strict for the changed tutorial (an update of a sighting is no longer announced), with a further round of checks.
- OddFilesTest: as strict. One test now names the geometry's field; the new meaning of the unnamed form is in FurtherShapesTest, though not with a second SRID. One test added.
- UpgradeTest: stricter; release 0.3 as before, and 0.5 too.
- KnownDifferences: stricter; one excuse removed and one narrowed.
- PooledLabelsTest: stricter; a known bug must now pass. The pool still has one connection.
- HalfAliveGatewayTest: as strict; its set-up moved unchanged to ProxiedGateway.
- PlannerTest: as strict; exactly 2 tie-breaks for exactly 1.
- QueriesAgainstPostgisTest: stricter; each query runs under two settings.
- ConsoleTest: as strict; other threads, and a new argument.
- StalledSpillTest: as strict; other threads, and the same two minutes.

### Only the thread that runs a task changed: as strict
- CopyPipelineTest
- CatalogSpaceTest
- QuestionsOnClusterTest
- PageTest
- PageWritesTest
- GracefulStopTest
- ShuffleOnClusterTest
- ShapeSweepTest
- ParallelWritesTest

### Only additions (and helpers with the same meaning): stricter or the same
- RowSizeLimitTest
- ConcealmentTest
- KeyLookupTest
- DecisionsTest
- Referee
- UserStoreTest
- AuditLogTest
- LoadRecordsTest
- StoredRelease
- LayeringTest
- TileHealthTest
- FaithfulRestoreTest
- FurtherShapesTest
- RestoredLabelsTest
- RandomParquet
- RollupLineageTest
- MovingDataTest
- SharedNamesTest (also another thread)
- ChangedRowsTest
- CommitAnswersTest
- LostLocksTest
- RestoreInTransactionsTest
- SqlClient
- StatementRightsTest
- SessionMemoryTest
- RecursiveWalkTest
- RepeatedLimitsTest
- rasters.sql
- order.sql
- scalars.sql

### Later changes of new tests
- TwinDatabase (dc549dad): stricter for points (flag_points grows from 20 to 100 times the others), but WEAKER for areas: flag_areas shrinks from 20 times to 1, so no large table of areas is left. The new id of the moved row is fair: that row is visible, and the comparison is unchanged.
- faults/cases/starts-with-any-cache-and-options (271b6a1f): as strict for its promise. Only lines of -verbose:gc are dropped, and all else must be exactly `n`, `7`. It does accept such lines among a CSV's rows on standard output, and drops them in all three scenes.
- SessionMemoryTest (683539b1): WEAKER than its first form. 2,000,000 is just below the rows alone (2.15 MB), so it still shows that rows under savepoints are charged, but no longer that the redo log's copies are. It is a new test, so nothing of 0.5 is lost.

### After those verdicts

`StoredHistoryTest` now counts only an `SqlException` as a refusal. `TwinDatabase` got its new id after it had failed once in a whole run: two errors of visible rows raced, since a blurred row kept an id that was meant for hidden ones.
`update-of-a-key-deadlocks-with-its-reinsertion` holds, so it cannot be an expected failure.

## The changes for Peak, from f9f836b4 on

[An independent test](attack-on-the-changes-for-peak.md#changed-tests) judged most of these.

- **`AdmissionTest` is weaker on early refusals, on purpose.** Three tests demanded a refusal on a forecast before the query's own timeout, which [refused 9,072 queries after a power loss](bugs/cold-cluster-refuses-queries.md). Their successors are as strict once an overload has lasted 10 s. P220 and P221 were reworded to match.
- `ControlClientTest` lost two tests with the guessed time limit that they held. `LoadSettlingTest` and `ProgressWatchTest` hold the rule that replaced it; nobody else has read those.
- `DecisionsTest` follows the new reserve of history under a quota, on both sides of its threshold. `RandomJoinsTest` gives a third of its nearest joins ties. Both are as strict.
- `StoredSchemasTest` has a new fingerprint for format 5, which no release has had. `PlannerTest` compares a nearest join's count as the record that it now is.
- The case `dumped-views-do-not-load` was deleted after it held, and `MovingDataTest` has its forms.
- Four planted patches no longer applied, and plant the same bugs in the new code. Their author saw them caught.
- **Nobody else has judged** those patches, `RimPrefetchTest`, `PeakTest`, `MovingDataTest`, or `BackgroundBudgetTest`, which was `BackgroundThrottleTest`.

Three new tests failed in the first whole run, each by a mistake of its own. `ReadCopyKeeperTest` looked at only one of two copies, and `PeakTest` took its own poll's `ROLLBACK` for early traffic.
`ReadCopiesTest` never ended on 32 cores, since its eight analysts could not make such workers hot. Its workers now have one core each.
