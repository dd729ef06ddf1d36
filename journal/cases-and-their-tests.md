# Cases that tests have replaced

`faults/cases` had 196 programs that each showed one bug, besides its trials. CI ran none of them, and no command ran them all, so nobody noticed when one went stale.
146 were deleted because a test in CI shows the same bug. `git show 42ea01fd:faults/cases/NAME` prints any of them.

**How they were chosen.** A script checked that each test which the bug's file names exists, and is neither disabled nor marked `@KnownBug`. A model compared the test's name with the bug, and looked into the test where the file names only a class.
The tests were not run again without their fixes. The bugs' files say that they failed when the fixes were made.

**What stayed.** These cases show more than their tests:

- Those that kill or pause nodes, fill, freeze or damage disks, cut a link, exhaust a real heap, or need an earlier release. Their tests cover only the rule.
- Those of bugs that are still open, wholly or in part.
- Nine about labels and producers after a restore, which cannot be matched one to one with the tests of `RestoredLabelsTest`.
- `dump-doubles-a-qualified-operator`, `dump-puts-a-function-before-its-key`, `new-column-precedes-a-change-of-type`, `restore-binds-a-later-overload` and `second-shape-of-a-shapefile-is-not-reprojected`. No test is known to have failed for their very trigger.

**Two ways to start nodes remain.** The cases use `geoquilt up`, which several of them test. The fault checks start each node themselves, in a namespace and with a clock of its own.
Both are `Nodes` of `faults/blackbox/nodes.py`, which signals and kills.

| deleted case | its tests |
|---|---|
| [batches-take-away-row-locks](bugs/batches-take-away-row-locks.md) | `LockWaitsTest.testOthersBatchesCostNoLock`, `LockTableTest.testForgottenChangeIsNotTakenForNone` |
| [between-gives-a-parameter-two-types](bugs/between-gives-a-parameter-two-types.md) | `PreparedValuesTest.testParameterThatIsComparedTwiceHasOneType` |
| [client-encoding-overrules-a-byte-order-mark](bugs/client-encoding-overrules-a-byte-order-mark.md) | `FaithfulValuesTest.testByteOrderMarkGoesBeforeAGivenEncoding` |
| [code-in-crs-or-folder-is-ignored](bugs/code-in-crs-or-folder-is-ignored.md) | `DeclaredPlacesTest.testUnknownCodeIsRefusedWhereverItStands` |
| [comment-fails-a-waiting-returning](bugs/comment-fails-a-waiting-returning.md) | `LockWaitsTest.testVolatileFunctionInReturningSeesTheHoldersOtherChanges` |
| [comment-overrules-a-columns-name](bugs/comment-overrules-a-columns-name.md) | `FaithfulValuesTest.testFieldsThatDifferInCaseKeepTheirColumns` |
| [compound-system-is-refused-by-its-own-table](bugs/compound-system-is-refused-by-its-own-table.md) | `DeclaredPlacesTest.testSystemWithHeightsLoads` |
| [console-csv-is-shifted-twice](bugs/console-csv-is-shifted-twice.md) | `ConsoleTest.testDownloadOverrulesAStaleDatum` |
| [console-examples-take-metres-for-degrees](bugs/console-examples-take-metres-for-degrees.md) | `ConsoleTest.testExamplesDoNotTakeAnUntoldSystemForDegrees` |
| [console-map-draws-a-border-beside-its-vertices](bugs/console-map-draws-a-border-beside-its-vertices.md) | `MapTilesTest.testEdgeInDegreesIsDrawnWhereItRuns` |
| [console-map-draws-geography-round-the-world](bugs/console-map-draws-geography-round-the-world.md) | `MapTilesTest.testGeographyFollowsGreatCircles`, `ConsoleTest.testGeographyInAResultFollowsGreatCircles` |
| [console-map-fails-under-a-policy](bugs/console-map-fails-under-a-policy.md) | `ConsoleTest.testProtectedTableOfAnotherSystemIsDrawn` |
| [console-map-is-emptied-by-an-empty-shape](bugs/console-map-omits-more-rows.md) | `MapTilesTest`, `WindowPreimageTest` |
| [console-map-omits-eastern-longitudes](bugs/console-map-omits-eastern-longitudes.md) | `ConsoleTest.testLongitudesBeyondTheDateLineAreDrawn` |
| [console-map-omits-eastern-longitudes-of-a-datum](bugs/console-map-omits-eastern-longitudes-of-a-datum.md) | `ConsoleTest.testProtectedTableOfAnotherSystemIsDrawn` |
| [console-map-omits-eastern-longitudes-of-an-added-system](bugs/console-map-omits-more-rows.md) | `MapTilesTest`, `WindowPreimageTest` |
| [console-map-omits-projected-rows-near-the-date-line](bugs/console-map-omits-more-rows.md) | `MapTilesTest`, `WindowPreimageTest` |
| [console-result-fills-its-holes](bugs/console-result-fills-its-holes.md) | `ConsoleTest.testResultAcrossTheDateLineKeepsItsHoleOnBothSides` |
| [console-result-off-the-map-has-no-notice](bugs/console-result-off-the-map-has-no-notice.md) | `ConsoleTest.testPointBeyondTheMapInAnotherDatumHasNoShape` |
| [console-says-rollback-after-a-commit](bugs/console-says-rollback-after-a-commit.md) | `ConsoleTest.testOpenBlockAfterACommitSaysWhatStays` |
| [copied-out-rows-follow-hidden-places](bugs/copied-out-rows-follow-hidden-places.md) | `HiddenOrderTest.testRowsThatMayBeLoadedAgainAreSentAsTheyWereLoaded` |
| [counting-at-one-gateway-stops-an-export](bugs/counting-at-one-gateway-stops-an-export.md) | `ParallelExportTest.whatOneGatewayHasLearntDoesNotStopAnExport` |
| [datum-is-shifted-twice](bugs/datum-is-shifted-twice.md) | `DeclaredPlacesTest.testColumnsWithASystemOfTheirOwnAreNotShifted` |
| [degrees-are-read-as-metres](bugs/degrees-are-read-as-metres.md) | `DeclaredPlacesTest.testProjectedPrjDoesNotGovernDegrees` |
| [described-parameters-are-refused](bugs/described-parameters-are-refused.md) | `PreparedValuesTest.testStatementIsDescribedWithoutItsValues` |
| [different-keys-share-a-lock](bugs/different-keys-share-a-lock.md) | `LockWaitsTest.testKeysWithOneJavaHashCodeShareNoLock` |
| [digest-of-a-load-reveals-a-hidden-place](bugs/digest-of-a-load-reveals-a-hidden-place.md) | `HiddenCountsTest.testLoadsHideTheDigestsOfOthersFromABoundReader` |
| [distinct-on-follows-hidden-places](bugs/distinct-on-follows-hidden-places.md) | `HiddenOrderTest.testDistinctOnDoesNotSortByHiddenPlaces` |
| [distinct-sorts-by-hidden-places](bugs/distinct-sorts-by-hidden-places.md) | `HiddenOrderTest` |
| [do-nothing-heeds-a-replaced-table](bugs/do-nothing-heeds-a-replaced-table.md) | `LockWaitsTest.testRepeatableReadHeedsNoKeyThatWentWithItsTable` |
| [drawn-numbers-reveal-hidden-places](bugs/drawn-numbers-reveal-hidden-places.md) | `HiddenOrderTest` |
| [drop-index-fails-open-writers](bugs/drop-index-fails-open-writers.md) | `LockWaitsTest.testDropOfAKeyOrADefaultWaitsForWriters` |
| [dump-loses-rules-that-call-functions](bugs/dump-changes-rules.md) | `MovingDataTest.testRulesMeanTheSameAfterADump` |
| [dumped-views-do-not-load](bugs/dumped-views-do-not-load.md) | `MovingDataTest.testViewsThatCompareShapesGoOutAndComeBack` |
| [dump-of-an-audited-table-is-refused](bugs/dump-changes-rules.md) | `MovingDataTest.testRulesMeanTheSameAfterADump` |
| [dump-puts-a-table-before-its-constant](bugs/dump-puts-a-table-before-its-constant.md) | `RuleConstantsTest.testDumpLearnsWhichTableMustComeFirst` |
| [dump-shifts-dates-of-rules](bugs/dump-changes-rules.md) | `MovingDataTest.testRulesMeanTheSameAfterADump` |
| [dump-unbinds-a-return-body](bugs/dump-changes-rules.md) | `MovingDataTest.testRulesMeanTheSameAfterADump` |
| [empty-epsg-column-hides-the-datum](bugs/empty-epsg-column-hides-the-datum.md) | `DeclaredPlacesTest.testEveryColumnOfSystemsIsRead` |
| [execute-fails-in-a-shard](bugs/execute-fails-in-a-shard.md) | `ParallelExportTest.argumentsOfAPreparedStatementReachEveryShard` |
| [export-needs-a-right-on-the-systems](bugs/export-needs-a-right-on-the-systems.md) | `DeclaredPlacesTest.testExportNeedsNoRightOnTheSystems`, `MapTilesTest` |
| [export-rounds-boxes](bugs/export-rounds-boxes.md) | `FaithfulValuesTest.testExportedBoxKeepsItsDigits` |
| [failed-writers-leave-a-table](bugs/failed-writers-leave-a-table.md) | `LabelledFilesTest.testFailedWritersLeaveNoTableAndCanResume` |
| [feature-id-is-null-where-a-property-equals-it](bugs/feature-id-is-null-where-a-property-equals-it.md) | `FaithfulValuesTest.testOwnIdOfAFeatureHasOneColumnInAllFiles` |
| [feed-fails-a-reload-that-updates-its-own-rows](bugs/feed-fails-a-reload-that-updates-its-own-rows.md) | `ReloadsTest.testReloadChangesItsOwnRowsBesideTheLoad` |
| [fetch-outlives-a-closed-schema](bugs/fetch-outlives-a-closed-schema.md) | `OldSnapshotRightsTest.aClosedSchemaStopsTheNextFetch` |
| [folder-key-escapes-the-rule-of-agreement](bugs/folder-key-escapes-the-rule-of-agreement.md) | `DeclaredPlacesTest.testFolderKeysAreQuestionedLikeColumns` |
| [folder-key-turns-degrees-into-metres](bugs/folder-key-turns-degrees-into-metres.md) | `DeclaredPlacesTest.testFolderKeysAreQuestionedLikeColumns` |
| [from-srid-refuses-a-second-shape-in-metres](bugs/from-srid-refuses-a-second-shape-in-metres.md) | `FurtherShapesTest.testFileInDegreesMayHaveAFurtherColumnInEitherUnit` |
| [function-body-ignores-escaping-strings](bugs/pgdump-doubles-backslashes.md) | `QueryFunctionsTest.testQuotedBodyFollowsConformingStrings` |
| [function-takes-an-inner-name](bugs/function-takes-an-inner-name.md) | `SmallRightsTest.testNoFunctionStandsInForThePlannersOwn` |
| [further-footprint-ignores-its-system](bugs/further-footprint-ignores-its-system.md) | `DeclaredPlacesTest.testFurtherFootprintIsInItsOwnSystem` |
| [grouping-sets-split-a-function-key](bugs/grouping-by-a-function.md) | `QueryFunctionsTest.testGroupingSetsShareAKey` |
| [guarded-insert-of-one-row-is-refused](bugs/guarded-insert-of-one-row-is-refused.md) | `VolatileReadsTest.testChangeThatItsFunctionCannotSeeIsMade` |
| [insert-fails-after-a-swap-of-names](bugs/insert-fails-after-a-swap-of-names.md) | `KeysOfAlteredTablesTest.testTableTakesRowsUnderTheNameOfOneThatWasDropped` |
| [json-array-is-loaded-as-a-header](bugs/json-array-is-loaded-as-a-header.md) | `FaithfulValuesTest.testArrayOfFeaturesIsLoaded` |
| [json-fg-shapes-become-null](bugs/json-fg-shapes-become-null.md) | `DeclaredPlacesTest.testPlaceOfJsonFgIsNotLost` |
| [key-on-an-added-column-is-not-checked](bugs/key-on-an-added-column-is-not-checked.md) | `KeysOfAlteredTablesTest` |
| [large-updates-wait-in-quadratic-time](bugs/large-updates-wait-in-quadratic-time.md) | `LockTableTest.testWaiterCarriesOneIdForEachRowHoweverLongItWaits`, `TransactionLocksTest.testRestartKeepsTheQueueOfRowsWhoseNewIdsAreUnknown` |
| [large-upsert-updates-a-row-twice](bugs/large-upsert-updates-a-row-twice.md) | `CompoundChangesTest.testUpsertInsertsAKeyThatItHasFreedLongBefore` |
| [largest-reserves-stall-a-three-way-join](bugs/largest-reserves-stall-a-three-way-join.md) | `RepeatedGiantsTest.testGiantsChosenByALimitAreNotExchangedWithEachOfTheirPoints` |
| [later-grant-meets-an-earlier-permit](bugs/later-grant-meets-an-earlier-permit.md) | `OldSnapshotRightsTest.testLaterRightDoesNotMeetAnEarlierPermit` |
| [layer-leaves-out-compressed-files](bugs/layer-leaves-out-compressed-files.md) | `PassedOverFilesTest.testLayerTakesCompressedFilesToo` |
| [leaving-a-group-opens-the-past](bugs/leaving-a-group-opens-the-past.md) | `OldSnapshotRightsTest.leavingARestrictedGroupDoesNotShowARowThatWasDeletedBefore` |
| [limit-in-a-change-reads-everything](bugs/limit-in-a-change-reads-everything.md) | `HiddenOrderTest.testLimitInTheOrderOfLoadingJoinsOnlyTheFirstRows` |
| [list-protected-after-a-snapshot-opens-a-view](bugs/closed-list-still-opens-views.md) | `RestoreBesideOthersTest` |
| [loader-plants-rows-in-a-staging-table](bugs/loader-plants-rows-in-a-staging-table.md) | `StagingTablesTest.testOtherLoadersCannotChangeWaitingRows` |
| [loader-swaps-a-policys-schema](bugs/loader-swaps-a-policys-schema.md) | `ProtectedObjectsTest.aLoaderCannotGetRoundAPolicy` |
| [loader-writes-what-a-policy-reads](bugs/loader-writes-what-a-policy-reads.md) | `ProtectedObjectsTest.aLoaderCannotWriteWhatAGroupsPolicyReads` |
| [long-numbers-stop-backups](bugs/long-numbers-stop-backups.md) | `RowSizeLimitTest.testNumbersInAnArrayAreMeasuredByTheirDigits` |
| [make-valid-skips-a-country-at-the-date-line](bugs/make-valid-wrecks-a-valid-geography.md) | `DeclaredPlacesTest.testRepairLeavesAGeographyAcrossTheDateLineAlone` |
| [make-valid-wrecks-a-valid-geography](bugs/make-valid-wrecks-a-valid-geography.md) | `DeclaredPlacesTest.testRepairLeavesAGeographyAcrossTheDateLineAlone` |
| [members-of-features-change-their-column](bugs/members-of-features-change-their-column.md) | `FaithfulValuesTest.testOwnIdOfAFeatureHasOneColumnInAllRows` |
| [mended-header-cannot-resume](bugs/mended-header-cannot-resume.md) | `LabelledFilesTest.testMendedHeaderMayNeedNoNewColumn` |
| [merge-reads-the-clock-for-each-clause](bugs/merge-reads-the-clock-for-each-clause.md) | `CompoundChangesTest.testAllClausesOfAMergeReadOneTime` |
| [minutes-of-a-coordinate-are-ignored](bugs/minutes-of-a-coordinate-are-ignored.md) | `DeclaredPlacesTest.testDegreesBesideTheirMinutesAreRefused` |
| [named-footprint-ignores-its-system](bugs/named-footprint-ignores-its-system.md) | `DeclaredPlacesTest.testNamedFootprintHasItsOwnSystem` |
| [nearest-subquery-reads-later-rows-after-a-wait](bugs/nearest-subquery-reads-later-rows-after-a-wait.md) | `LockWaitsTest.testWaiterTestsAgainOnlyTheRowsThatItFound` |
| [new-owner-stops-readers-of-a-view](bugs/new-owner-stops-readers-of-a-view.md) | `ResumedCursorTest.testRunningQueryStopsOnlyIfItHasLostWhatItReads` |
| [open-write-outlives-a-new-policy](bugs/open-write-outlives-a-new-policy.md) | `ProtectedObjectsTest.aLoadersOpenWriteDoesNotOutliveANewPolicy` |
| [own-csv-is-shifted-twice](bugs/own-csv-is-shifted-twice.md) | `DeclaredPlacesTest.testOwnCsvIsNotPlacedByAStaleColumn` |
| [own-projected-csv-is-refused](bugs/own-projected-csv-is-refused.md) | `DeclaredPlacesTest.testOwnProjectedCsvLoadsBesideAStaleColumn` |
| [own-reference-system-cannot-be-exported](bugs/own-reference-system-cannot-be-exported.md) | `DeclaredPlacesTest.testAddedSystemIsExportedAsDegrees` |
| [own-reference-system-fails-in-the-past](bugs/own-reference-system-fails-in-the-past.md) | `RestoreInTransactionsTest.testAddedReferenceSystemWorksInThePast` |
| [own-setting-vanishes](bugs/own-setting-vanishes.md) | `OwnSettingsTest.testNameOutlivesItsValue` |
| [padded-name-reads-a-refreshers-parameter](bugs/padded-name-reads-a-refreshers-parameter.md) | `RefreshSettingsTest.testAnothersViewStoresNoParameter` |
| [past-follows-own-changes](bugs/past-follows-own-changes.md) | `RestoreInTransactionsTest.testPastIgnoresTheTransactionsOwnChanges` |
| [pgdump-of-gdal-doubles-backslashes](bugs/pgdump-doubles-backslashes.md) | `OwnSettingsTest.testBackslashesEscapeWhileStringsDoNotConform` |
| [plain-folders-and-files-are-refused](bugs/plain-folders-and-files-are-refused.md) | `PassedOverFilesTest.testWorkFilesAndDocumentsAreNamedAndLeftOut`, `FaithfulValuesTest.testLoneColumnIsNotCutAtItsDecimalCommas`, `DeclaredPlacesTest.testDatumMayBeNamed` |
| [prepared-literal-follows-a-later-zone](bugs/prepared-literal-follows-a-later-zone.md) | `PreparedValuesTest.testLiteralKeepsTheSettingsOfItsPrepare`, `QueryFunctionsTest.testReturnBodyKeepsTheDatesThatItsAuthorMeant` |
| [prepared-zone-reaches-function-bodies](bugs/prepared-literal-follows-a-later-zone.md) | `QueryFunctionsTest.testQuotedBodyIgnoresTheSettingsOfAPrepare` |
| [prj-of-a-psv-file-is-ignored](bugs/prj-of-a-psv-file-is-ignored.md) | `DeclaredPlacesTest.testPrjIsObeyedWhateverTheTextIsCalled` |
| [prj-overrules-the-system-of-a-row](bugs/prj-overrules-the-system-of-a-row.md) | `DeclaredPlacesTest.testDeclarationsThatDisagreeAreRefused` |
| [promotion-closes-the-past](bugs/promotion-closes-the-past.md) | `OldSnapshotRightsTest.aPromotionClosesNoOldRow` |
| [quote-all-identifiers-is-ignored](bugs/quote-all-identifiers-is-ignored.md) | `OwnSettingsTest.testAllIdentifiersAreQuotedOnRequest` |
| [recursive-query-cannot-be-exported](bugs/recursive-query-cannot-be-exported.md) | `DeclaredPlacesTest.testAddedSystemIsExportedAsDegrees` |
| [recursive-query-with-a-box-is-not-exported](bugs/recursive-query-with-a-box-is-not-exported.md) | `FaithfulValuesTest.testRecursiveQueryExportsAnExactBox` |
| [refresh-after-a-restore-shows-hidden-rows](bugs/closed-list-still-opens-views.md) | `RestoreBesideOthersTest` |
| [refresh-moves-anothers-sequence](bugs/refresh-moves-anothers-sequence.md) | `RefreshSettingsTest.testRefreshUsesSequencesAsTheViewsOwner` |
| [refresh-sets-anothers-sequence](bugs/refresh-sets-anothers-sequence.md) | `BorrowedRightsTest.aRefreshLetsAnothersViewSetNoSequence` |
| [renamed-column-opens-a-policy](bugs/renamed-column-opens-a-policy.md) | `PolicyColumnsTest.testPolicyFollowsRenames` |
| [repeatable-read-overwrites-a-later-update](bugs/repeatable-read-overwrites-a-later-update.md) | `LockWaitsTest.testEarlySearchForConflictsHidesNoneFromALaterStatement` |
| [resent-rebuild-without-rows-runs-again](bugs/resent-rebuild-without-rows-runs-again.md) | `LabelOwnersTest.testRebuildTakesTheLabelThoughNoRowStays` |
| [restore-table-computes-stored-values-anew](bugs/restore-table-computes-stored-values-anew.md) | `RestoreInTransactionsTest.testTodaysFormulaDoesNotReplaceOldValues` |
| [restore-table-empties-a-temporary-table](bugs/restore-table-empties-a-temporary-table.md) | `RestoreInTransactionsTest.testTemporaryTableIsRefused` |
| [restore-table-forgets-a-middle-restart](bugs/restore-table-forgets-a-middle-restart.md) | `RestoredCountersTest` |
| [restore-table-takes-an-uncopied-load](bugs/restore-table-takes-an-uncopied-load.md) | `RestoreInTransactionsTest.testRestoreRemovesNoRowThatACopyLacks` |
| [restore-undoes-revokes-on-a-schema](bugs/restore-undoes-revokes-on-a-schema.md) | `RestoredSchemasTest` |
| [restored-policy-calls-a-namesake](bugs/restored-policy-calls-a-strangers-function.md) | `RestoredBindingsTest.testPolicyDoesNotUseAStrangersNamesake` |
| [restored-policy-calls-a-strangers-function](bugs/restored-policy-calls-a-strangers-function.md) | `RestoredBindingsTest` |
| [restored-snapshot-opens-a-negated-policy](bugs/restored-snapshot-lacks-its-rights.md) | `RestoreBesideOthersTest.testSnapshotBringsTheRightsThatHeldBothThenAndAtTheBackup`, `RandomWaysBackTest` |
| [restored-snapshot-opens-a-negated-view](bugs/closed-list-opens-a-restored-table.md) | `RestoreBesideOthersTest.testTableWhosePolicyReadsAClosedOneIsClosedToo` |
| [restored-snapshot-shows-deleted-secrets](bugs/restored-snapshot-lacks-its-rights.md) | `RestoreBesideOthersTest.testSnapshotBringsTheRightsThatHeldBothThenAndAtTheBackup`, `RandomWaysBackTest` |
| [restored-view-needs-more-columns](bugs/restored-view-needs-more-columns.md) | `ClosedRestoreTest.testViewOfARenamedColumnNeedsNoOtherColumns` |
| [resumed-load-keeps-the-types-of-a-bad-file](bugs/resumed-load-keeps-the-types-of-a-bad-file.md) | `LabelledFilesTest.testMendedFileDecidesTheTypesAnew` |
| [resumed-load-reports-no-rejects](bugs/resumed-load-reports-no-rejects.md) | `FaithfulValuesTest.testResumedLoadCountsTheRowsThatWereSetAsideBefore` |
| [resumed-writers-swap-two-columns](bugs/resumed-writers-swap-two-columns.md) | `LabelledFilesTest.testNewTableThatAnotherLoadCreatesFirst` |
| [retried-restore-table-removes-a-load](bugs/retried-restore-table-removes-a-load.md) | `LoneStatementsTest.testRestoreIsNotRunAgainOverALoadThatCameDuringIt` |
| [revoke-with-a-drop-spares-a-cursor](bugs/revoke-with-a-drop-spares-a-cursor.md) | `ResumedCursorTest` |
| [runs-of-an-export-count-hidden-rows](bugs/runs-of-an-export-count-hidden-rows.md) | `ExportInRunsTest.testRunsGiveTheRowsOfOneSort` |
| [second-shape-also-fills-the-first](bugs/second-shape-also-fills-the-first.md) | `DeclaredPlacesTest.testShapeNamedAfterAFurtherColumnFillsOnlyThat` |
| [second-shape-changes-its-system-by-row](bugs/second-shape-of-csv-is-not-reprojected.md) | `DeclaredPlacesTest.testFurtherShapeIsReprojectedInEveryRow` |
| [second-shape-of-csv-is-not-reprojected](bugs/second-shape-of-csv-is-not-reprojected.md) | `DeclaredPlacesTest.testFurtherShapeIsInTheSystemOfItsRow` |
| [second-undrop-replaces-the-first](bugs/second-undrop-replaces-the-first.md) | `RestoreInTransactionsTest.testSecondUndropConflicts` |
| [shapefile-numbers-get-other-digits](bugs/shapefile-numbers-get-other-digits.md) | `ExactValuesTest` |
| [shift-jis-changes-its-signs](bugs/rarer-code-pages-are-refused.md) | `FaithfulValuesTest.testRarerCodePagesAreThoseOfPostgres` |
| [stored-sample-computes-every-row](bugs/stored-sample-computes-every-row.md) | `HiddenOrderTest.testStoredSampleComputesOnlyItsOwnRows` |
| [temporary-grant-blocks-drop-user](bugs/temporary-grant-blocks-drop-user.md) | `NamesakeTest.testTemporaryObjectsNeitherKeepARoleNorPassToItsNamesake` |
| [truncated-key-is-a-duplicate](bugs/do-nothing-heeds-a-replaced-table.md) | `LockWaitsTest.testRepeatableReadHeedsNoKeyThatWentWithItsTable` |
| [undo-after-setval-gives-numbers-again](bugs/undo-after-setval-gives-numbers-again.md) | `RestoredCountersTest.testNumbersFromBeforeASetvalAreNotGivenAgain` |
| [undo-gives-old-rows-a-namesakes-grants](bugs/undo-gives-old-rows-a-namesakes-grants.md) | `RestoreTargetsTest.testNamesakeThatGuardsLessGetsNoOldRows` |
| [undo-overwrites-a-table-of-another-schema](bugs/undo-overwrites-a-table-of-another-schema.md) | `RestoreTargetsTest.testNameWithoutASchemaIsInPublic` |
| [undone-renames-change-a-policy](bugs/undone-renames-change-a-policy.md) | `PolicyColumnsTest` |
| [undrop-loses-a-restrictive-policy](bugs/undrop-loses-a-restrictive-policy.md) | `RestoreTableTest.testRestrictivePolicyOutlivesItsRole` |
| [unfinished-files-of-a-job-are-loaded](bugs/unfinished-files-of-a-job-are-loaded.md) | `PassedOverFilesTest.testWorkFilesAndDocumentsAreNamedAndLeftOut` |
| [unit-after-init-is-ignored](bugs/unit-after-init-is-ignored.md) | `DeclaredPlacesTest.testParametersAfterInitMustAgreeWithItsCode` |
| [unknown-code-beside-degrees-is-ignored](bugs/unknown-code-beside-degrees-is-ignored.md) | `DeclaredPlacesTest.testUnknownCodeBesideDegreesIsRefused` |
| [updates-of-different-rows-deadlock](bugs/updates-of-different-rows-deadlock.md) | `LockWaitsTest.testChangeByWorkersLocksAndFollowsOnlyItsRows` |
| [waiter-looks-up-an-old-value](bugs/waiter-with-two-subqueries-misses-its-row.md) | `LockWaitsTest.testRecheckFollowsScansThroughSeveralSubqueries` |
| [waiter-with-two-subqueries-misses-its-row](bugs/waiter-with-two-subqueries-misses-its-row.md) | `LockWaitsTest.testRecheckFollowsScansThroughSeveralSubqueries` |
| [waiting-change-with-a-subquery-takes-later-rows](bugs/waiting-change-with-a-subquery-takes-later-rows.md) | `LockWaitsTest.testWaiterTestsAgainOnlyTheRowsThatItFound` |
| [waiting-delete-removes-a-row-that-does-not-match](bugs/waiting-delete-removes-a-row-that-does-not-match.md) | `LockWaitsTest.testDependentSubqueryIsComputedForTheChangedRow` |
| [waiting-delete-with-a-function-takes-later-rows](bugs/waiting-delete-with-a-function-takes-later-rows.md) | `LockWaitsTest.testWaiterWithAVolatileFunctionSparesLaterRows` |
| [waiting-merge-drops-a-source-row](bugs/waiting-merge-drops-a-source-row.md) | `LockWaitsTest.testWaiterFailsRatherThanGuessItsPartners` |
| [waiting-update-under-a-policy-is-skipped](bugs/waiting-update-under-a-policy-is-skipped.md) | `LockWaitsTest.testPolicyIsTestedAnewForAChangedRow` |
| [writers-cannot-add-columns-to-a-new-table](bugs/writers-cannot-add-columns-to-a-new-table.md) | `LabelledFilesTest.testNewTableNeedsNoAddedColumns` |
| [writers-fail-if-their-new-table-appears](bugs/writers-fail-if-their-new-table-appears.md) | `LabelledFilesTest.testNewTableThatAnotherLoadCreatesFirst` |
