# Bugs by cause

Each file in this folder tells how one bug showed, its cause, its fix and its test. [Open bugs](../open-bugs.md) says which are not yet mended.

The grouping is model-labelled, from each file's name and the beginning of its paragraph on the cause. A file with several causes stands once, under the one that seemed to matter most. Add a new file to the group that fits it.

- [A copy was trusted beyond what it proved](#a-copy-was-trusted-beyond-what-it-proved)
- [A disk's error was taken for a final answer](#a-disks-error-was-taken-for-a-final-answer)
- [Cleaning up did not know who still needed the data](#cleaning-up-did-not-know-who-still-needed-the-data)
- [Slow, busy and dead were confused](#slow-busy-and-dead-were-confused)
- [The server guessed what a repetition meant](#the-server-guessed-what-a-repetition-meant)
- [A write rested on something that had changed meanwhile](#a-write-rested-on-something-that-had-changed-meanwhile)
- [A sequence's counter lives outside the transaction](#a-sequences-counter-lives-outside-the-transaction)
- [Rights were checked on one path, or at one moment](#rights-were-checked-on-one-path-or-at-one-moment)
- [Hidden rows showed through order, counts or plans](#hidden-rows-showed-through-order-counts-or-plans)
- [A name or position stood for the thing itself](#a-name-or-position-stood-for-the-thing-itself)
- [A restore built the past as if it were new](#a-restore-built-the-past-as-if-it-were-new)
- [An earlier release had not stored what a later one needs](#an-earlier-release-had-not-stored-what-a-later-one-needs)
- [Something had no bound, or all users shared one](#something-had-no-bound-or-all-users-shared-one)
- [A report was not taken from the outcome](#a-report-was-not-taken-from-the-outcome)
- [A plan or a fast path assumed too much](#a-plan-or-a-fast-path-assumed-too-much)
- [Geometry broke a library's assumptions](#geometry-broke-a-librarys-assumptions)
- [A coordinate lost its reference system](#a-coordinate-lost-its-reference-system)
- [The loader guessed, and said nothing](#the-loader-guessed-and-said-nothing)
- [A value changed on its way through another form](#a-value-changed-on-its-way-through-another-form)
- [PostgreSQL's behaviour was approximated](#postgresqls-behaviour-was-approximated)
- [Without a common cause](#without-a-common-cause)

## A copy was trusted beyond what it proved

A position in a log, a receipt or a remembered version means something only within one history and one life of a node. After a restart, a clone or a forced recovery, equal numbers stood for different data. Coordinators now [compare their histories](../../docs/failures.md#copies-from-different-histories) before they vote, and a replica counts only if it has every change up to the version in question.

- [abandoned-split-joins-tiles](abandoned-split-joins-tiles.md)
- [append-past-a-truncation-doubles-a-row](append-past-a-truncation-doubles-a-row.md)
- [bbox-skips-a-shape-across-the-antimeridian](bbox-skips-a-shape-across-the-antimeridian.md)
- [commit-precedes-a-forced-recovery](commit-precedes-a-forced-recovery.md)
- [commit-with-one-replica-left](commit-with-one-replica-left.md)
- [copy-of-a-cluster-harms-the-original](copy-of-a-cluster-harms-the-original.md)
- [copy-of-an-external-zookeeper](copy-of-an-external-zookeeper.md)
- [copy-that-caught-up-is-not-pinned](copy-that-caught-up-is-not-pinned.md)
- [drain-misses-new-workers](drain-misses-new-workers.md)
- [damaged-audit-spool-is-believed](damaged-audit-spool-is-believed.md)
- [damaged-cache-stops-every-node](damaged-cache-stops-every-node.md)
- [emptied-catalog-gives-an-internal-error](emptied-catalog-gives-an-internal-error.md)
- [external-clock-changes-a-time](external-clock-changes-a-time.md)
- [false-move-harms-the-original](false-move-harms-the-original.md)
- [forced-recovery-across-an-upgrade](forced-recovery-across-an-upgrade.md)
- [forced-recovery-deletes-a-lost-load](forced-recovery-deletes-a-lost-load.md)
- [forced-recovery-freezes-rows](forced-recovery-freezes-rows.md)
- [forced-recovery-keeps-space](forced-recovery-keeps-space.md)
- [forced-recovery-loses-older-loads](forced-recovery-loses-older-loads.md)
- [forced-recovery-passes-over-a-newer-copy](forced-recovery-passes-over-a-newer-copy.md)
- [foreign-coordinator-replaces-the-catalog](foreign-coordinator-replaces-the-catalog.md)
- [gateway-remembers-a-refused-history](gateway-remembers-a-refused-history.md)
- [joined-tile-has-one-whole-replica](joined-tile-has-one-whole-replica.md)
- [joint-cutover-trusted-a-restarted-worker](joint-cutover-trusted-a-restarted-worker.md)
- [lagging-coordinator-calls-a-new-load-stored](lagging-coordinator-calls-a-new-load-stored.md)
- [load-outlives-a-forced-recovery](load-outlives-a-forced-recovery.md)
- [lost-column-comes-back-in-a-new-one](lost-column-comes-back-in-a-new-one.md)
- [lost-epoch-vouches-for-rows](lost-epoch-vouches-for-rows.md)
- [one-clock-jump-freezes-the-past](one-clock-jump-freezes-the-past.md)
- [parts-have-different-quorums](parts-have-different-quorums.md)
- [periods-by-time-miss-rows](periods-by-time-miss-rows.md)
- [proposed-recovery-undoes-later-loads](proposed-recovery-undoes-later-loads.md)
- [rejoin-beside-a-dead-link-stops-the-cluster](rejoin-beside-a-dead-link-stops-the-cluster.md)
- [replica-with-a-gap-counts](replica-with-a-gap-counts.md)
- [replicas-that-missed-different-loads](replicas-that-missed-different-loads.md)
- [restored-cluster-gives-old-version-numbers-again](restored-cluster-gives-old-version-numbers-again.md)
- [resumed-copy-is-not-pinned](resumed-copy-is-not-pinned.md)
- [running-nodes-miss-a-catalog-that-went-back](running-nodes-miss-a-catalog-that-went-back.md)
- [second-forced-recovery-is-not-accepted](second-forced-recovery-is-not-accepted.md)
- [slow-catalog-disks-backdate-a-load](slow-catalog-disks-backdate-a-load.md)
- [snapshot-after-catalog-outage](snapshot-after-catalog-outage.md)
- [torn-read-stalls-a-copys-pin](torn-read-stalls-a-copys-pin.md)
- [two-coordinators-after-power-loss](two-coordinators-after-power-loss.md)
- [wide-serial-numbers-escape-filters](wide-serial-numbers-escape-filters.md)
- [worker-with-foreign-log-joins](worker-with-foreign-log-joins.md)
- [wrong-clock-at-a-start-ends-history](wrong-clock-at-a-start-ends-history.md)

## A disk's error was taken for a final answer

A read that failed once condemned a file, one bad sector condemned a whole block, and a second `fsync` passed for proof after the first had failed. Now a damaged file [is kept until its rows are safe elsewhere](../../docs/storage.md#a-workers-directory), and replicas mend each other sector by sector.

- [bad-sector-keeps-a-log-unread](bad-sector-keeps-a-log-unread.md)
- [briefly-full-disk-damages-the-catalog](briefly-full-disk-damages-the-catalog.md)
- [damaged-log-is-deleted](damaged-log-is-deleted.md)
- [different-bad-blocks](different-bad-blocks.md)
- [failed-salvage-loses-the-damaged-copy](failed-salvage-loses-the-damaged-copy.md)
- [failed-sync-of-the-catalog-is-forgotten](failed-sync-of-the-catalog-is-forgotten.md)
- [hole-in-an-unsynced-batch-stops-the-cluster](hole-in-an-unsynced-batch-stops-the-cluster.md)
- [log-trusts-a-second-sync](log-trusts-a-second-sync.md)
- [long-value-is-not-mended-by-sectors](long-value-is-not-mended-by-sectors.md)
- [mending-takes-ids-from-the-archive](mending-takes-ids-from-the-archive.md)
- [passing-read-errors-lose-a-table](passing-read-errors-lose-a-table.md)
- [power-loss-empties-the-authority](power-loss-empties-the-authority.md)
- [query-under-a-quota-ends-all-history](query-under-a-quota-ends-all-history.md)
- [query-under-a-quota-stops-the-coordinators](query-under-a-quota-stops-the-coordinators.md)
- [temporary-table-ends-small-history](temporary-table-ends-small-history.md)
- [read-errors-at-a-start-delete-segments](read-errors-at-a-start-delete-segments.md)
- [rotten-log-keeps-the-quorum-away](rotten-log-keeps-the-quorum-away.md)
- [salvage-needs-id-and-place-together](salvage-needs-id-and-place-together.md)
- [same-block-bad-in-every-replica](same-block-bad-in-every-replica.md)
- [torn-last-record-after-power-loss](torn-last-record-after-power-loss.md)
- [two-bad-copies-cannot-mend](two-bad-copies-cannot-mend.md)
- [two-bad-copies-cannot-vote](two-bad-copies-cannot-vote.md)
- [worker-without-room-shows-as-up](worker-without-room-shows-as-up.md)
- [zeros-end-the-catalogs-log](zeros-end-the-catalogs-log.md)

## Cleaning up did not know who still needed the data

Merges, moves, purges and the expiry of history each judged by a partial or outdated view of what was in use. So they removed what a snapshot needed, or kept for ever what nobody did. Rows now go only when no open snapshot, [history](../../docs/history.md#how-long-it-is-kept) or stopped coordinator needs them, and passing files never shorten history.

- [absent-coordinator-keeps-every-layout](absent-coordinator-keeps-every-layout.md)
- [append-ends-a-tables-history](append-ends-a-tables-history.md)
- [as-of-by-time-is-inexact](as-of-by-time-is-inexact.md)
- [catalog-grows-during-a-move](catalog-grows-during-a-move.md)
- [cut-off-worker-keeps-shuffle-files](cut-off-worker-keeps-shuffle-files.md)
- [damaged-layer-outlives-its-repair](damaged-layer-outlives-its-repair.md)
- [dead-gateway-leaves-shuffle-files](dead-gateway-leaves-shuffle-files.md)
- [dropped-tables-keep-their-spilled-indexes](dropped-tables-keep-their-spilled-indexes.md)
- [early-chunks-of-a-dead-writer](early-chunks-of-a-dead-writer.md)
- [full-disk-strands-a-merged-segment](full-disk-strands-a-merged-segment.md)
- [late-discard-cuts-a-new-load](late-discard-cuts-a-new-load.md)
- [log-grows-until-a-worker-cannot-start](log-grows-until-a-worker-cannot-start.md)
- [merging-stops-after-a-fault](merging-stops-after-a-fault.md)
- [move-forgets-rows-retired-after-its-reports](move-forgets-rows-retired-after-its-reports.md)
- [move-leaves-scattered-history-behind](move-leaves-scattered-history-behind.md)
- [move-loses-a-snapshot-of-a-truncated-table](move-loses-a-snapshot-of-a-truncated-table.md)
- [one-full-disk-ends-all-history](one-full-disk-ends-all-history.md)
- [one-snapshot-keeps-every-dropped-table](one-snapshot-keeps-every-dropped-table.md)
- [passing-shortage-ends-all-history](passing-shortage-ends-all-history.md)
- [purge-evicts-a-sound-worker](purge-evicts-a-sound-worker.md)
- [removed-workers-take-open-transactions](removed-workers-take-open-transactions.md)
- [reservation-keeps-the-log](reservation-keeps-the-log.md)
- [slow-reader-loses-to-cleaning](slow-reader-loses-to-cleaning.md)
- [stopped-node-leaves-its-rehearsal](stopped-node-leaves-its-rehearsal.md)
- [temporary-table-ends-all-history](temporary-table-ends-all-history.md)
- [truncate-and-reload-loses-a-table](truncate-and-reload-loses-a-table.md)
- [unread-part-stays](unread-part-stays.md)

## Slow, busy and dead were confused

A timeout cannot tell a dead peer from a full one, or from a pause of the node that waits. Rules that were made for one fault took a role from a sound node, waited for a hopeless one, or gave up too soon. Now a busy worker is waited for, a sick one [counts as down](../../docs/failures.md#a-worker), and a gateway that was slow or cut off itself is slow to depose another.

- [append-while-a-tile-is-lost](append-while-a-tile-is-lost.md)
- [cold-cluster-refuses-queries](cold-cluster-refuses-queries.md)
- [busy-workers-counted-as-failed](busy-workers-counted-as-failed.md)
- [cancel-is-taken-for-damage](cancel-is-taken-for-damage.md)
- [catalog-outage-ends-every-session](catalog-outage-ends-every-session.md)
- [committer-is-deposed-for-a-paused-worker](committer-is-deposed-for-a-paused-worker.md)
- [controller-that-reaches-no-worker-stays](controller-that-reaches-no-worker-stays.md)
- [coordinator-disk-hangs](coordinator-disk-hangs.md)
- [crawling-leader-wins-again](crawling-leader-wins-again.md)
- [cut-off-gateway-refuses-a-new-user](cut-off-gateway-refuses-a-new-user.md)
- [dispatch-test-hangs](dispatch-test-hangs.md)
- [followers-rejoin-a-crawling-leader](followers-rejoin-a-crawling-leader.md)
- [full-workers-hold-each-other-up](full-workers-hold-each-other-up.md)
- [gateway-disk-hangs](gateway-disk-hangs.md)
- [gateway-without-descriptors-gives-other-errors](gateway-without-descriptors-gives-other-errors.md)
- [gateways-in-turn-lose-locks](gateways-in-turn-lose-locks.md)
- [idle-mirrors-take-turns](idle-mirrors-take-turns.md)
- [last-replica-is-not-asked](last-replica-is-not-asked.md)
- [loads-while-a-second-worker-joins](loads-while-a-second-worker-joins.md)
- [lost-zone-is-not-rebuilt](lost-zone-is-not-rebuilt.md)
- [many-writers-stick-to-a-cut-off-gateway](many-writers-stick-to-a-cut-off-gateway.md)
- [member-stays-listed-as-down](member-stays-listed-as-down.md)
- [no-repair-during-a-move](no-repair-during-a-move.md)
- [paused-gateway-fails-transactions](paused-gateway-fails-transactions.md)
- [published-unmerged](published-unmerged.md)
- [relay-search-misses-the-last-link](relay-search-misses-the-last-link.md)
- [returning-gateway-deposes-the-committer](returning-gateway-deposes-the-committer.md)
- [returning-gateway-waits-for-a-dead-committer](returning-gateway-waits-for-a-dead-committer.md)
- [sandbox-after-a-crash-of-all](sandbox-after-a-crash-of-all.md)
- [slow-commit-loses-to-a-second-committer](slow-commit-loses-to-a-second-committer.md)
- [slow-disk-is-unbounded](slow-disk-is-unbounded.md)
- [slow-sync-costs-the-quorum](slow-sync-costs-the-quorum.md)
- [starved-committer-is-deposed](starved-committer-is-deposed.md)
- [suspect-last-replica-gets-no-sandbox](suspect-last-replica-gets-no-sandbox.md)
- [temporary-table-on-a-lost-tile-stops-all-loads](temporary-table-on-a-lost-tile-stops-all-loads.md)
- [transaction-gives-up-restarted-workers](transaction-gives-up-restarted-workers.md)
- [watchdog-ends-a-slow-start](watchdog-ends-a-slow-start.md)
- [worker-whose-reads-fail](worker-whose-reads-fail.md)

## The server guessed what a repetition meant

Early releases compared a resent load with its first attempt, and each new kind of script defeated the comparison; other writes were simply repeated after a lost answer. One rule replaced the guesses: [under a committed label, every write fails](../../docs/transactions.md#loading-exactly-once). Many files here describe code that this rule removed.

- [analyst-uses-up-a-feeds-label](analyst-uses-up-a-feeds-label.md)
- [console-double-click-stores-twice](console-double-click-stores-twice.md)
- [console-download-moves-a-sequence](console-download-moves-a-sequence.md)
- [console-runs-a-write-twice](console-runs-a-write-twice.md)
- [described-insert-takes-the-label](described-insert-takes-the-label.md)
- [dropped-stage-of-0.1-swallows-other-rows](dropped-stage-of-0.1-swallows-other-rows.md)
- [empty-definition-takes-the-label](empty-definition-takes-the-label.md)
- [forgetting-is-repeated-after-a-lost-answer](forgetting-is-repeated-after-a-lost-answer.md)
- [label-does-not-cover-a-lone-drop](label-does-not-cover-a-lone-drop.md)
- [label-forgotten-by-unlabelled-loads](label-forgotten-by-unlabelled-loads.md)
- [label-hides-other-statements](label-hides-other-statements.md)
- [label-many-writers-other-files](label-many-writers-other-files.md)
- [label-outlives-a-failed-load](label-outlives-a-failed-load.md)
- [label-refill-is-dropped](label-refill-is-dropped.md)
- [label-rule-is-looser](label-rule-is-looser.md)
- [local-label-clears-the-sessions](local-label-clears-the-sessions.md)
- [lost-commit-is-taken-back](lost-commit-is-taken-back.md)
- [many-writers-pass-over-repaired-rows](many-writers-pass-over-repaired-rows.md)
- [mended-header-cannot-resume](mended-header-cannot-resume.md)
- [note-is-repeated-after-a-lost-answer](note-is-repeated-after-a-lost-answer.md)
- [resent-migration-empties-its-column](resent-migration-empties-its-column.md)
- [resent-rebuild-without-rows-runs-again](resent-rebuild-without-rows-runs-again.md)
- [resent-rotation-drops-its-archive](resent-rotation-drops-its-archive.md)
- [resent-script-carries-out-its-later-drop](resent-script-carries-out-its-later-drop.md)
- [resent-script-doubles-its-second-load](resent-script-doubles-its-second-load.md)
- [resent-script-prunes-its-own-table](resent-script-prunes-its-own-table.md)
- [resent-script-refills-after-a-staged-load](resent-script-refills-after-a-staged-load.md)
- [resent-script-refills-under-another-name](resent-script-refills-under-another-name.md)
- [resent-script-refills-what-it-did-not-empty](resent-script-refills-what-it-did-not-empty.md)
- [resent-script-removes-rows-past-the-guard](resent-script-removes-rows-past-the-guard.md)
- [resent-script-whose-drop-was-not-recorded](resent-script-whose-drop-was-not-recorded.md)
- [resent-script-with-a-later-label-loses-rows](resent-script-with-a-later-label-loses-rows.md)
- [resumed-load-keeps-the-types-of-a-bad-file](resumed-load-keeps-the-types-of-a-bad-file.md)
- [retry-after-a-labelled-swap-of-an-empty-table](retry-after-a-labelled-swap-of-an-empty-table.md)
- [retry-conflicts-at-a-query](retry-conflicts-at-a-query.md)
- [retry-fails-on-its-own-effect](retry-fails-on-its-own-effect.md)
- [retry-into-a-replaced-empty-table](retry-into-a-replaced-empty-table.md)
- [retry-of-a-drop-is-refused](retry-of-a-drop-is-refused.md)
- [retry-of-a-union-copy-fails-after-upgrade](retry-of-a-union-copy-fails-after-upgrade.md)
- [retry-of-an-append-has-no-notice](retry-of-an-append-has-no-notice.md)
- [retry-passes-over-what-was-undone](retry-passes-over-what-was-undone.md)
- [second-drop-takes-the-committed-load](second-drop-takes-the-committed-load.md)
- [setval-is-repeated-after-a-lost-answer](setval-is-repeated-after-a-lost-answer.md)
- [some-true-retries-fail](some-true-retries-fail.md)
- [writers-behind-a-pooler-lose-a-share](writers-behind-a-pooler-lose-a-share.md)

## A write rested on something that had changed meanwhile

A statement read rows, keys or a definition that no lock covered, or ran again whole after a wait and so took other rows. Most of these needed two features at once, such as a reload beside a feed. Writers now [lock rows, keys and tables](../../docs/transactions.md#conflicts), a waiter tests only the rows that it had found, and the commit checks again in case a lock was lost.

- [append-loses-an-added-column](append-loses-an-added-column.md)
- [appends-can-conflict](appends-can-conflict.md)
- [as-of-a-time-shows-a-later-load](as-of-a-time-shows-a-later-load.md)
- [backup-overwrites-another-after-an-empty-page](backup-overwrites-another-after-an-empty-page.md)
- [batches-take-away-row-locks](batches-take-away-row-locks.md)
- [comment-fails-a-waiting-returning](comment-fails-a-waiting-returning.md)
- [comment-removal-is-dropped](comment-removal-is-dropped.md)
- [copy-of-the-past-lacks-a-load](copy-of-the-past-lacks-a-load.md)
- [copy-reads-an-old-snapshot](copy-reads-an-old-snapshot.md)
- [copy-swapped-by-rename-loses-a-load](copy-swapped-by-rename-loses-a-load.md)
- [definitions-conflict-where-postgresql-waits](definitions-conflict-where-postgresql-waits.md)
- [definitions-fail-open-writers](definitions-fail-open-writers.md)
- [different-keys-share-a-lock](different-keys-share-a-lock.md)
- [do-nothing-heeds-a-replaced-table](do-nothing-heeds-a-replaced-table.md)
- [do-nothing-skips-a-deleted-row](do-nothing-skips-a-deleted-row.md)
- [drop-index-fails-open-writers](drop-index-fails-open-writers.md)
- [feed-fails-a-reload-that-updates-its-own-rows](feed-fails-a-reload-that-updates-its-own-rows.md)
- [feed-waits-for-a-reload](feed-waits-for-a-reload.md)
- [first-reference-systems-conflict](first-reference-systems-conflict.md)
- [key-check-fails-during-a-move](key-check-fails-during-a-move.md)
- [large-upsert-updates-a-row-twice](large-upsert-updates-a-row-twice.md)
- [late-declaration-makes-a-deadlock](late-declaration-makes-a-deadlock.md)
- [later-insert-reads-an-old-snapshot](later-insert-reads-an-old-snapshot.md)
- [lock-table-fixes-the-snapshot](lock-table-fixes-the-snapshot.md)
- [lone-insert-fails-an-open-alter](lone-insert-fails-an-open-alter.md)
- [lone-statements-are-not-retried](lone-statements-are-not-retried.md)
- [merge-misses-a-lost-match](merge-misses-a-lost-match.md)
- [merge-with-a-subquery-runs-again-whole](merge-with-a-subquery-runs-again-whole.md)
- [migration-misses-a-concurrent-load](migration-misses-a-concurrent-load.md)
- [nearest-subquery-reads-later-rows-after-a-wait](nearest-subquery-reads-later-rows-after-a-wait.md)
- [nested-exists-differs-after-a-wait](nested-exists-differs-after-a-wait.md)
- [older-block-writes-into-a-swapped-schema](older-block-writes-into-a-swapped-schema.md)
- [open-insert-takes-anothers-row](open-insert-takes-anothers-row.md)
- [parallel-pg-restore-loses-keys-and-grants](parallel-pg-restore-loses-keys-and-grants.md)
- [partial-copy-excuses-a-reload](partial-copy-excuses-a-reload.md)
- [policy-merges-with-an-open-alter](policy-merges-with-an-open-alter.md)
- [policy-outlives-its-table](policy-outlives-its-table.md)
- [read-under-a-savepoint-is-forgotten](read-under-a-savepoint-is-forgotten.md)
- [reload-drops-a-later-value](reload-drops-a-later-value.md)
- [reload-takes-a-concurrent-load](reload-takes-a-concurrent-load.md)
- [repeatable-read-overwrites-a-later-update](repeatable-read-overwrites-a-later-update.md)
- [reservation-fails-beside-an-alteration](reservation-fails-beside-an-alteration.md)
- [restore-table-fails-open-writers](restore-table-fails-open-writers.md)
- [restore-table-takes-an-uncopied-load](restore-table-takes-an-uncopied-load.md)
- [retried-restore-table-removes-a-load](retried-restore-table-removes-a-load.md)
- [row-locks-are-lost](row-locks-are-lost.md)
- [stale-copy-loses-a-load](stale-copy-loses-a-load.md)
- [stale-reads-after-a-write](stale-reads-after-a-write.md)
- [statement-is-blamed-for-an-earlier-key](statement-is-blamed-for-an-earlier-key.md)
- [swap-of-schemas-leaves-a-load-behind](swap-of-schemas-leaves-a-load-behind.md)
- [truncation-after-a-copy-of-what-is-new-loses-a-load](truncation-after-a-copy-of-what-is-new-loses-a-load.md)
- [truncation-misses-a-concurrent-load](truncation-misses-a-concurrent-load.md)
- [two-backups-share-an-s3-prefix](two-backups-share-an-s3-prefix.md)
- [update-of-a-key-deadlocks-with-its-reinsertion](update-of-a-key-deadlocks-with-its-reinsertion.md)
- [update-of-busy-rows-never-ends](update-of-busy-rows-never-ends.md)
- [update-skips-a-row-after-a-gateways-death](update-skips-a-row-after-a-gateways-death.md)
- [updates-of-different-rows-deadlock](updates-of-different-rows-deadlock.md)
- [upsert-fails-on-an-outdated-row](upsert-fails-on-an-outdated-row.md)
- [upsert-skips-an-outdated-row](upsert-skips-an-outdated-row.md)
- [volatile-function-misses-own-writes](volatile-function-misses-own-writes.md)
- [volatile-waiter-reads-later-rows](volatile-waiter-reads-later-rows.md)
- [waiter-accepts-a-new-partner](waiter-accepts-a-new-partner.md)
- [waiter-fails-after-a-change-of-type](waiter-fails-after-a-change-of-type.md)
- [waiter-with-two-subqueries-misses-its-row](waiter-with-two-subqueries-misses-its-row.md)
- [waiting-change-joins-new-partners](waiting-change-joins-new-partners.md)
- [waiting-change-with-a-subquery-takes-later-rows](waiting-change-with-a-subquery-takes-later-rows.md)
- [waiting-delete-removes-a-row-that-does-not-match](waiting-delete-removes-a-row-that-does-not-match.md)
- [waiting-delete-takes-other-rows](waiting-delete-takes-other-rows.md)
- [waiting-delete-with-a-function-takes-later-rows](waiting-delete-with-a-function-takes-later-rows.md)
- [waiting-merge-drops-a-source-row](waiting-merge-drops-a-source-row.md)
- [waiting-merge-runs-again-whole](waiting-merge-runs-again-whole.md)
- [waiting-update-under-a-policy-is-skipped](waiting-update-under-a-policy-is-skipped.md)
- [write-skew-within-an-epoch](write-skew-within-an-epoch.md)
- [writers-fail-if-their-new-table-appears](writers-fail-if-their-new-table-appears.md)

## A sequence's counter lives outside the transaction

No rollback undoes a counter, and at first it belonged to a table's id, which an alteration or a restore replaces. Numbers were then given twice, or skipped for rows that were never stored. A sequence is now an object of its own, and a stored value [moves it at the commit](../../docs/sql.md#sequences).

- [alteration-forgets-a-setval](alteration-forgets-a-setval.md)
- [backup-forgets-a-counter](backup-forgets-a-counter.md)
- [currval-of-another-row](currval-of-another-row.md)
- [forged-manifest-moves-a-counter](forged-manifest-moves-a-counter.md)
- [own-ids-do-not-move-the-sequence](own-ids-do-not-move-the-sequence.md)
- [read-only-block-moves-a-sequence](read-only-block-moves-a-sequence.md)
- [rejected-row-moves-the-serial](rejected-row-moves-the-serial.md)
- [restarted-sequence-has-two-counters](restarted-sequence-has-two-counters.md)
- [restore-table-forgets-a-middle-restart](restore-table-forgets-a-middle-restart.md)
- [restored-snapshot-gives-numbers-again](restored-snapshot-gives-numbers-again.md)
- [rolled-back-alteration-forgets-a-setval](rolled-back-alteration-forgets-a-setval.md)
- [rolled-back-alteration-moves-a-sequence-back](rolled-back-alteration-moves-a-sequence-back.md)
- [rolled-back-value-moves-the-serial](rolled-back-value-moves-the-serial.md)
- [rolled-back-widening-exhausts-the-serial](rolled-back-widening-exhausts-the-serial.md)
- [sequences-go-with-their-tables](sequences-go-with-their-tables.md)
- [setval-beside-an-alteration](setval-beside-an-alteration.md)
- [stored-ids-do-not-move-a-restarted-sequence](stored-ids-do-not-move-a-restarted-sequence.md)
- [two-serial-columns-repeat-a-key](two-serial-columns-repeat-a-key.md)
- [undo-after-setval-gives-numbers-again](undo-after-setval-gives-numbers-again.md)
- [undropped-table-repeats-its-numbers](undropped-table-repeats-its-numbers.md)

## Rights were checked on one path, or at one moment

A cursor, an open transaction or the past kept rights that had been revoked. Side doors, such as `REFRESH`, `ALTER TABLE` and staging tables, acted with another role's rights or left no audit record. Now [today's rights](../../docs/privileges.md) govern every statement, `FETCH` and running query, and where they cannot decide, the answer is 42501.

- [alter-table-reads-any-table](alter-table-reads-any-table.md)
- [another-account-holds-up-a-start](another-account-holds-up-a-start.md)
- [anothers-revoke-stops-a-cursor](anothers-revoke-stops-a-cursor.md)
- [any-user-sets-anothers-password](any-user-sets-anothers-password.md)
- [append-commits-without-its-role](append-commits-without-its-role.md)
- [append-hands-a-summary-to-another-owner](append-hands-a-summary-to-another-owner.md)
- [audit-loses-reads](audit-loses-reads.md)
- [audited-read-leaves-no-record](audited-read-leaves-no-record.md)
- [changed-view-spares-a-running-query](changed-view-spares-a-running-query.md)
- [console-logout-leaves-the-token](console-logout-leaves-the-token.md)
- [console-next-user-inherits-the-screen](console-next-user-inherits-the-screen.md)
- [console-offers-a-forbidden-example](console-offers-a-forbidden-example.md)
- [console-plan-acts-as-its-viewer](console-plan-acts-as-its-viewer.md)
- [copy-as-backup-reads-the-closed-past](copy-as-backup-reads-the-closed-past.md)
- [copy-keeps-a-revoked-right](copy-keeps-a-revoked-right.md)
- [dropping-a-table-undoes-a-revoke](dropping-a-table-undoes-a-revoke.md)
- [duplicate-key-escapes-the-audit](duplicate-key-escapes-the-audit.md)
- [fetch-outlives-a-changed-view](fetch-outlives-a-changed-view.md)
- [fetch-outlives-a-closed-schema](fetch-outlives-a-closed-schema.md)
- [further-gaps-in-rights](further-gaps-in-rights.md)
- [later-grant-meets-an-earlier-permit](later-grant-meets-an-earlier-permit.md)
- [later-policy-trusts-earlier-rows](later-policy-trusts-earlier-rows.md)
- [leaving-a-group-opens-the-past](leaving-a-group-opens-the-past.md)
- [load-needs-the-role-reader](load-needs-the-role-reader.md)
- [loader-defeats-a-policy](loader-defeats-a-policy.md)
- [loader-plants-rows-in-a-staging-table](loader-plants-rows-in-a-staging-table.md)
- [loader-swaps-a-policys-schema](loader-swaps-a-policys-schema.md)
- [loader-writes-what-a-policy-reads](loader-writes-what-a-policy-reads.md)
- [loaders-copy-shows-hidden-rows](loaders-copy-shows-hidden-rows.md)
- [login-record-dies-with-its-gateway](login-record-dies-with-its-gateway.md)
- [many-writers-show-hidden-rows](many-writers-show-hidden-rows.md)
- [new-owner-stops-readers-of-a-view](new-owner-stops-readers-of-a-view.md)
- [nologin-leaves-idle-sessions](nologin-leaves-idle-sessions.md)
- [nosuperuser-is-ignored](nosuperuser-is-ignored.md)
- [old-transaction-reads-what-was-never-granted](old-transaction-reads-what-was-never-granted.md)
- [open-write-outlives-a-new-policy](open-write-outlives-a-new-policy.md)
- [others-use-a-temporary-table](others-use-a-temporary-table.md)
- [padded-name-reads-a-refreshers-parameter](padded-name-reads-a-refreshers-parameter.md)
- [past-shows-deleted-secrets](past-shows-deleted-secrets.md)
- [promotion-closes-the-past](promotion-closes-the-past.md)
- [query-command-writes](query-command-writes.md)
- [refresh-hands-parameters-to-loaders](refresh-hands-parameters-to-loaders.md)
- [refresh-moves-anothers-sequence](refresh-moves-anothers-sequence.md)
- [refresh-sets-anothers-sequence](refresh-sets-anothers-sequence.md)
- [refresh-stores-an-administrators-sight](refresh-stores-an-administrators-sight.md)
- [refresh-stores-the-callers-setting](refresh-stores-the-callers-setting.md)
- [refresh-trusts-a-function-behind-a-quoted-body](refresh-trusts-a-function-behind-a-quoted-body.md)
- [replay-runs-without-rights](replay-runs-without-rights.md)
- [restored-snapshot-loses-rights-silently](restored-snapshot-loses-rights-silently.md)
- [restricted-past-lacks-rows](restricted-past-lacks-rows.md)
- [returning-fails-under-a-policy](returning-fails-under-a-policy.md)
- [revoke-is-missed-after-a-coordinators-pause](revoke-is-missed-after-a-coordinators-pause.md)
- [revoke-leaves-the-rights](revoke-leaves-the-rights.md)
- [revoke-misses-an-older-transaction](revoke-misses-an-older-transaction.md)
- [revoke-spares-a-recursion](revoke-spares-a-recursion.md)
- [revoke-spares-open-cursors](revoke-spares-open-cursors.md)
- [revoke-spares-running-queries](revoke-spares-running-queries.md)
- [revoke-with-a-drop-spares-a-cursor](revoke-with-a-drop-spares-a-cursor.md)
- [revoked-group-lags-at-another-gateway](revoked-group-lags-at-another-gateway.md)
- [rights-outlive-a-cut](rights-outlive-a-cut.md)
- [second-insert-checks-a-stale-policy](second-insert-checks-a-stale-policy.md)
- [small-gaps-in-rights](small-gaps-in-rights.md)
- [snapshot-runs-todays-function](snapshot-runs-todays-function.md)
- [stranger-exhausts-a-sequence](stranger-exhausts-a-sequence.md)

## Hidden rows showed through order, counts or plans

Rows are stored by place, so their order tells where they are, and so do extents, plans and the numbers of tasks. No policy was broken, yet its secret came out. Stored and exported rows now keep [the order of loading](../../docs/sql.md#the-order-of-rows), a restricted role sees no plan or size, and the manual lists [what can still leak](../../docs/privileges.md#what-can-still-leak).

- [cast-to-oid-reads-hidden-values](cast-to-oid-reads-hidden-values.md)
- [comparison-takes-a-views-function-to-hidden-rows](comparison-takes-a-views-function-to-hidden-rows.md)
- [condition-is-tried-on-hidden-values](condition-is-tried-on-hidden-values.md)
- [console-plan-gives-hidden-places-away](console-plan-gives-hidden-places-away.md)
- [console-tells-the-kinds-of-hidden-shapes](console-tells-the-kinds-of-hidden-shapes.md)
- [console-tells-the-system-of-hidden-rows](console-tells-the-system-of-hidden-rows.md)
- [console-tells-where-removed-rows-lay](console-tells-where-removed-rows-lay.md)
- [copied-out-rows-follow-hidden-places](copied-out-rows-follow-hidden-places.md)
- [count-of-hidden-rows-sets-a-radius](count-of-hidden-rows-sets-a-radius.md)
- [digest-of-a-load-reveals-a-hidden-place](digest-of-a-load-reveals-a-hidden-place.md)
- [distinct-on-follows-hidden-places](distinct-on-follows-hidden-places.md)
- [distinct-sorts-by-hidden-places](distinct-sorts-by-hidden-places.md)
- [drawn-numbers-reveal-hidden-places](drawn-numbers-reveal-hidden-places.md)
- [errors-told-the-boxes-of-hidden-rows](errors-told-the-boxes-of-hidden-rows.md)
- [explain-tells-where-removed-rows-lay](explain-tells-where-removed-rows-lay.md)
- [groups-can-follow-hidden-places](groups-can-follow-hidden-places.md)
- [hidden-row-loses-its-identity](hidden-row-loses-its-identity.md)
- [hidden-rows-are-counted](hidden-rows-are-counted.md)
- [limit-in-an-update-follows-places](limit-in-an-update-follows-places.md)
- [load-order-reveals-hidden-places](load-order-reveals-hidden-places.md)
- [limit-counts-hidden-rows](limit-counts-hidden-rows.md)
- [negative-distance-locates-hidden-rows](negative-distance-locates-hidden-rows.md)
- [order-of-a-view-reveals-places](order-of-a-view-reveals-places.md)
- [order-tells-places-by-default](order-tells-places-by-default.md)
- [own-policy-locates-hidden-rows](own-policy-locates-hidden-rows.md)
- [partitions-follow-hidden-places](partitions-follow-hidden-places.md)
- [policy-without-a-column-guards-another-table](policy-without-a-column-guards-another-table.md)
- [pruning-told-the-width-of-hidden-shapes](pruning-told-the-width-of-hidden-shapes.md)
- [rollup-computes-on-rows-that-a-policy-hides](rollup-computes-on-rows-that-a-policy-hides.md)
- [rollups-compute-on-hidden-shapes](rollups-compute-on-hidden-shapes.md)
- [runs-of-an-export-count-hidden-rows](runs-of-an-export-count-hidden-rows.md)
- [shards-follow-hidden-places](shards-follow-hidden-places.md)
- [stored-cells-order-groups](stored-cells-order-groups.md)
- [stray-hole-locates-hidden-rows](stray-hole-locates-hidden-rows.md)
- [window-runs-before-a-policy](window-runs-before-a-policy.md)

## A name or position stood for the thing itself

Views, policies, defaults and grants were kept as text, and looked up again at each use. A rename, a temporary table or a later overload then changed their meaning. Stored definitions are now bound to the objects that they named when they were made; grants still hold [names of roles](../references-to-roles.md).

- [alter-binds-an-old-default-to-a-temporary-table](alter-binds-an-old-default-to-a-temporary-table.md)
- [altered-policy-keeps-old-sources](altered-policy-keeps-old-sources.md)
- [append-misreads-a-schema](append-misreads-a-schema.md)
- [cascade-drops-an-unrelated-view](cascade-drops-an-unrelated-view.md)
- [correlated-cte-reads-wrong-row](correlated-cte-reads-wrong-row.md)
- [default-regclass-follows-the-name](default-regclass-follows-the-name.md)
- [drop-of-anothers-temporary-table-takes-the-wrong-one](drop-of-anothers-temporary-table-takes-the-wrong-one.md)
- [dump-changes-rules](dump-changes-rules.md)
- [function-in-a-function-is-not-bound](function-in-a-function-is-not-bound.md)
- [function-takes-an-inner-name](function-takes-an-inner-name.md)
- [grant-goes-to-a-namesake](grant-goes-to-a-namesake.md)
- [imported-snapshot-unhides-a-table](imported-snapshot-unhides-a-table.md)
- [index-after-a-dropped-column-breaks-the-catalogs](index-after-a-dropped-column-breaks-the-catalogs.md)
- [insert-fails-after-a-swap-of-names](insert-fails-after-a-swap-of-names.md)
- [key-on-an-added-column-is-not-checked](key-on-an-added-column-is-not-checked.md)
- [named-argument-calls-another-overload](named-argument-calls-another-overload.md)
- [own-table-hides-spatial-ref-sys](own-table-hides-spatial-ref-sys.md)
- [parquet-field-gets-the-values-of-its-namesake](parquet-field-gets-the-values-of-its-namesake.md)
- [public-in-a-string-finds-a-temporary-table](public-in-a-string-finds-a-temporary-table.md)
- [public-names-the-temporary-table](public-names-the-temporary-table.md)
- [quoted-name-spoils-an-old-backup](quoted-name-spoils-an-old-backup.md)
- [recursive-term-reads-a-table-for-a-cte](recursive-term-reads-a-table-for-a-cte.md)
- [refresh-over-a-table-function](refresh-over-a-table-function.md)
- [renamed-column-opens-a-policy](renamed-column-opens-a-policy.md)
- [replaced-body-of-0.3-calls-a-new-built-in](replaced-body-of-0.3-calls-a-new-built-in.md)
- [restore-binds-a-later-overload](restore-binds-a-later-overload.md)
- [restored-policy-calls-a-strangers-function](restored-policy-calls-a-strangers-function.md)
- [staging-name-erases-the-past](staging-name-erases-the-past.md)
- [system-tables-in-stored-sql](system-tables-in-stored-sql.md)
- [table-takes-a-sequences-name](table-takes-a-sequences-name.md)
- [temporary-grant-blocks-drop-user](temporary-grant-blocks-drop-user.md)
- [temporary-table-changes-a-policy](temporary-table-changes-a-policy.md)
- [undo-overwrites-a-table-of-another-schema](undo-overwrites-a-table-of-another-schema.md)
- [undone-renames-change-a-policy](undone-renames-change-a-policy.md)
- [upgrade-hides-a-function-that-is-no-rasters](upgrade-hides-a-function-that-is-no-rasters.md)

## A restore built the past as if it were new

Backups and `system.restore_table` made objects by ordinary statements, so today's defaults, checks and namesakes applied to yesterday's tables. They came back more open than they had been, incomplete, or not at all. Now each object gets [exactly its own grants](../../docs/operations.md#backup-and-restore), and a table whose policy cannot be restored stays closed.

- [backup-fails-on-a-dangling-policy](backup-fails-on-a-dangling-policy.md)
- [backup-holds-an-unfinished-load](backup-holds-an-unfinished-load.md)
- [backup-obeys-the-default-timeout](backup-obeys-the-default-timeout.md)
- [backup-with-view-cannot-be-restored](backup-with-view-cannot-be-restored.md)
- [chain-drops-rows-that-come-back](chain-drops-rows-that-come-back.md)
- [closed-list-opens-a-restored-table](closed-list-opens-a-restored-table.md)
- [closed-list-still-opens-views](closed-list-still-opens-views.md)
- [default-as-of-spoils-backups](default-as-of-spoils-backups.md)
- [function-comment-stops-a-restore](function-comment-stops-a-restore.md)
- [index-of-an-unfilled-view-spoils-the-backup](index-of-an-unfilled-view-spoils-the-backup.md)
- [invalid-role-default-stops-a-restore](invalid-role-default-stops-a-restore.md)
- [one-policy-spoils-the-whole-backup](one-policy-spoils-the-whole-backup.md)
- [own-default-spoils-backups](own-default-spoils-backups.md)
- [past-follows-own-changes](past-follows-own-changes.md)
- [refused-view-stops-backup-and-restore](refused-view-stops-backup-and-restore.md)
- [renamed-table-keeps-a-restore-out](renamed-table-keeps-a-restore-out.md)
- [repeated-restore-loses-the-labels](repeated-restore-loses-the-labels.md)
- [restore-drops-a-ceiling](restore-drops-a-ceiling.md)
- [restore-gives-back-a-revoked-group](restore-gives-back-a-revoked-group.md)
- [restore-into-a-cluster-in-use](restore-into-a-cluster-in-use.md)
- [restore-keeps-later-labels](restore-keeps-later-labels.md)
- [restore-keeps-the-label-of-a-rewritten-table](restore-keeps-the-label-of-a-rewritten-table.md)
- [restore-leaves-out-a-working-view](restore-leaves-out-a-working-view.md)
- [restore-leaves-out-reference-systems](restore-leaves-out-reference-systems.md)
- [restore-of-one-table-leaves-out-its-functions](restore-of-one-table-leaves-out-its-functions.md)
- [restore-opens-a-closed-table](restore-opens-a-closed-table.md)
- [restore-refuses-a-good-backup](restore-refuses-a-good-backup.md)
- [restore-revives-a-forgotten-producer](restore-revives-a-forgotten-producer.md)
- [restore-shuffles-rows](restore-shuffles-rows.md)
- [restore-table-computes-stored-values-anew](restore-table-computes-stored-values-anew.md)
- [restore-table-does-not-undo-an-alter](restore-table-does-not-undo-an-alter.md)
- [restore-table-empties-a-temporary-table](restore-table-empties-a-temporary-table.md)
- [restore-undoes-revokes-on-a-schema](restore-undoes-revokes-on-a-schema.md)
- [restored-snapshot-lacks-its-rights](restored-snapshot-lacks-its-rights.md)
- [restored-table-gets-default-grants](restored-table-gets-default-grants.md)
- [restored-table-lacks-its-schemas-rights](restored-table-lacks-its-schemas-rights.md)
- [restored-table-loses-its-policies](restored-table-loses-its-policies.md)
- [restored-view-gets-the-administrators-sight](restored-view-gets-the-administrators-sight.md)
- [restored-view-needs-more-columns](restored-view-needs-more-columns.md)
- [second-undrop-replaces-the-first](second-undrop-replaces-the-first.md)
- [undo-gives-old-rows-a-namesakes-grants](undo-gives-old-rows-a-namesakes-grants.md)
- [undrop-keeps-a-dropped-owner](undrop-keeps-a-dropped-owner.md)
- [undrop-leaves-a-guarding-schema](undrop-leaves-a-guarding-schema.md)
- [undrop-loses-a-restrictive-policy](undrop-loses-a-restrictive-policy.md)
- [undropped-table-loses-its-sequences](undropped-table-loses-its-sequences.md)

## An earlier release had not stored what a later one needs

Old files name no cluster, old labels no user, and old definitions break newer rules. Taking the absence of a record for evidence gave wrong results. `UpgradeTest` now opens a fixture of [each stored format](../../docs/storage.md#stored-formats), and the manual lists [what cannot be told](../../docs/upgrading.md) from old data.

- [added-column-spoils-an-upgrade](added-column-spoils-an-upgrade.md)
- [backup-of-release-0.1-is-refused](backup-of-release-0.1-is-refused.md)
- [corrupt-files-of-release-0.1](corrupt-files-of-release-0.1.md)
- [earlier-label-hides-a-definition](earlier-label-hides-a-definition.md)
- [earlier-release-opens-a-newer-directory](earlier-release-opens-a-newer-directory.md)
- [earlier-shares-hide-other-files](earlier-shares-hide-other-files.md)
- [earlier-view-reads-a-later-catalog](earlier-view-reads-a-later-catalog.md)
- [earlier-views-after-this-release](earlier-views-after-this-release.md)
- [files-of-0.3-lack-sector-checksums](files-of-0.3-lack-sector-checksums.md)
- [foreign-segment-of-0.1-is-believed](foreign-segment-of-0.1-is-believed.md)
- [foreign-segment-of-release-0.1](foreign-segment-of-release-0.1.md)
- [function-of-names-spoils-an-old-backup](function-of-names-spoils-an-old-backup.md)
- [label-of-release-0.1](label-of-release-0.1.md)
- [labels-of-earlier-releases](labels-of-earlier-releases.md)
- [rolling-upgrade-fails-large-writes](rolling-upgrade-fails-large-writes.md)
- [serial-of-0.2-leaves-an-unowned-sequence](serial-of-0.2-leaves-an-unowned-sequence.md)
- [upgrade-breaks-views](upgrade-breaks-views.md)
- [upgrade-cannot-read-stored-values](upgrade-cannot-read-stored-values.md)
- [upgrade-cannot-unite-replicas](upgrade-cannot-unite-replicas.md)
- [upgrade-with-long-definitions](upgrade-with-long-definitions.md)
- [upgrade-without-a-commit](upgrade-without-a-commit.md)
- [upgraded-past-shows-deleted-secrets](upgraded-past-shows-deleted-secrets.md)
- [views-of-an-old-backup-run-as-the-administrator](views-of-an-old-backup-run-as-the-administrator.md)

## Something had no bound, or all users shared one

Memory was counted by rows or messages and not by bytes, a library's loop could not be stopped, or one user could use up a quota of the whole cluster. Now each size has a [stated limit and error](../../docs/security.md#limits), shared room is divided among users, and [checkpoints](../checkpoints.md) make long computations stoppable.

- [admission-refuses-needlessly](admission-refuses-needlessly.md)
- [anothers-queries-cost-a-block-its-lock](anothers-queries-cost-a-block-its-lock.md)
- [audit-can-be-flushed](audit-can-be-flushed.md)
- [chained-expressions-overflow-a-worker](chained-expressions-overflow-a-worker.md)
- [console-keeps-every-warning](console-keeps-every-warning.md)
- [console-keeps-what-it-should-drop](console-keeps-what-it-should-drop.md)
- [cursors-kill-gateway](cursors-kill-gateway.md)
- [deleted-rows-are-found-again-by-every-task](deleted-rows-are-found-again-by-every-task.md)
- [dump-of-large-rows-runs-out-of-memory](dump-of-large-rows-runs-out-of-memory.md)
- [equi-join-does-not-spill](equi-join-does-not-spill.md)
- [equi-join-on-a-computed-key-does-not-spill](equi-join-on-a-computed-key-does-not-spill.md)
- [failed-text-is-searched-for-hours](failed-text-is-searched-for-hours.md)
- [floods-keep-logins-out](floods-keep-logins-out.md)
- [four-users-fill-a-gateway](four-users-fill-a-gateway.md)
- [giant-copied-once-for-each-row](giant-copied-once-for-each-row.md)
- [giant-sent-once-for-each-row](giant-sent-once-for-each-row.md)
- [held-loads-stop-a-gateways-other-loads](held-loads-stop-a-gateways-other-loads.md)
- [held-values-overflow-workers](held-values-overflow-workers.md)
- [history-is-given-up-early](history-is-given-up-early.md)
- [huge-text-breaks-backup](huge-text-breaks-backup.md)
- [keys-in-brackets-outlive-a-timeout](keys-in-brackets-outlive-a-timeout.md)
- [labels-of-many-tables-fill-the-catalog](labels-of-many-tables-fill-the-catalog.md)
- [large-query-starves-under-load](large-query-starves-under-load.md)
- [large-updates-wait-in-quadratic-time](large-updates-wait-in-quadratic-time.md)
- [loads-use-up-the-definition-quota](loads-use-up-the-definition-quota.md)
- [long-loop-cannot-go-back](long-loop-cannot-go-back.md)
- [long-numbers-stop-backups](long-numbers-stop-backups.md)
- [long-producer-names-stop-backups](long-producer-names-stop-backups.md)
- [many-srids-fill-catalog](many-srids-fill-catalog.md)
- [one-user-uses-up-all-labels](one-user-uses-up-all-labels.md)
- [parameters-outlive-a-timeout](parameters-outlive-a-timeout.md)
- [quadratic-calls-of-the-jdk](quadratic-calls-of-the-jdk.md)
- [queued-query-is-refused](queued-query-is-refused.md)
- [readers-without-end](readers-without-end.md)
- [restore-of-many-tables](restore-of-many-tables.md)
- [rollback-to-ends-the-connection](rollback-to-ends-the-connection.md)
- [row-grows-past-its-limit-and-stops-backups](row-grows-past-its-limit-and-stops-backups.md)
- [savepoints-of-open-loads-kill-the-gateway](savepoints-of-open-loads-kill-the-gateway.md)
- [session-state-in-no-budget](session-state-in-no-budget.md)
- [several-users-fill-a-gateway](several-users-fill-a-gateway.md)
- [short-check-goes-silent](short-check-goes-silent.md)
- [short-joins-wait-beside-abuse](short-joins-wait-beside-abuse.md)
- [signature-trie-runs-out-of-memory](signature-trie-runs-out-of-memory.md)
- [silent-sockets-block-the-console](silent-sockets-block-the-console.md)
- [silent-sockets-hide-health](silent-sockets-hide-health.md)
- [small-loads-starve-merges](small-loads-starve-merges.md)
- [sorted-copy-runs-out-of-memory](sorted-copy-runs-out-of-memory.md)
- [stack-overflow-breaks-gateway-for-good](stack-overflow-breaks-gateway-for-good.md)
- [startup-packet-freezes-gateway](startup-packet-freezes-gateway.md)
- [statements-that-nothing-stops](statements-that-nothing-stops.md)
- [strangers-use-up-a-nodes-descriptors](strangers-use-up-a-nodes-descriptors.md)
- [stray-load-starves-beside-a-feed](stray-load-starves-beside-a-feed.md)
- [suite-hangs-on-two-cores](suite-hangs-on-two-cores.md)
- [table-of-many-columns-stops-backups](table-of-many-columns-stops-backups.md)
- [tables-use-up-the-workers-descriptors](tables-use-up-the-workers-descriptors.md)
- [temporary-views-stop-all-definitions](temporary-views-stop-all-definitions.md)
- [two-idle-users-use-up-the-heap](two-idle-users-use-up-the-heap.md)
- [users-rows-end-all-history](users-rows-end-all-history.md)
- [users-together-starve-the-others](users-together-starve-the-others.md)
- [wide-loads-fill-the-coordinators](wide-loads-fill-the-coordinators.md)

## A report was not taken from the outcome

A tag, an exit code, `status` or the console told what had been tried, or what one part had seen. So a stored write was called failed, a failed command left something behind, or a broken cluster looked well. A write now counts as finished only once it is committed, and doubt is [reported as doubt](../../docs/transactions.md#errors-that-a-client-must-handle): 08007, exit code 3 or "Outcome unknown".

- [append-of-a-failed-message](append-of-a-failed-message.md)
- [badge-stays-green-beside-a-paused-gateway](badge-stays-green-beside-a-paused-gateway.md)
- [commit-reported-failed-but-saved](commit-reported-failed-but-saved.md)
- [console-calls-a-stored-write-failed](console-calls-a-stored-write-failed.md)
- [console-commits-before-a-late-error](console-commits-before-a-late-error.md)
- [console-gives-misleading-messages](console-gives-misleading-messages.md)
- [console-header-hides-a-dead-worker](console-header-hides-a-dead-worker.md)
- [console-misshows-results](console-misshows-results.md)
- [console-says-rollback-after-a-commit](console-says-rollback-after-a-commit.md)
- [console-shows-wrong-figures](console-shows-wrong-figures.md)
- [console-tells-untruths](console-tells-untruths.md)
- [cut-off-gateway-reports-a-commit-as-failed](cut-off-gateway-reports-a-commit-as-failed.md)
- [failed-commit-is-repeated-behind-a-pooler](failed-commit-is-repeated-behind-a-pooler.md)
- [failed-export-replaces-some-files](failed-export-replaces-some-files.md)
- [failed-write-is-listed-as-finished](failed-write-is-listed-as-finished.md)
- [failed-writers-leave-a-table](failed-writers-leave-a-table.md)
- [failed-writers-leave-columns](failed-writers-leave-columns.md)
- [lone-write-hides-a-lost-block](lone-write-hides-a-lost-block.md)
- [many-writers-fail-but-have-loaded](many-writers-fail-but-have-loaded.md)
- [open-load-is-listed-late](open-load-is-listed-late.md)
- [protocol-confirms-writes-that-it-did-not-make](protocol-confirms-writes-that-it-did-not-make.md)
- [refused-load-names-no-lost-table](refused-load-names-no-lost-table.md)
- [restore-fails-after-storing-its-table](restore-fails-after-storing-its-table.md)
- [resumed-load-reports-no-rejects](resumed-load-reports-no-rejects.md)
- [rollback-to-savepoint-loses-the-commit](rollback-to-savepoint-loses-the-commit.md)
- [s3-export-fails-after-replacing-its-object](s3-export-fails-after-replacing-its-object.md)
- [s3-export-that-fails-leaves-two-snapshots](s3-export-that-fails-leaves-two-snapshots.md)
- [settle-is-blind-under-a-policy](settle-is-blind-under-a-policy.md)
- [settle-misses-dead-coordinator](settle-misses-dead-coordinator.md)
- [settle-returns-with-two-replicas](settle-returns-with-two-replicas.md)
- [small-faults-of-the-console](small-faults-of-the-console.md)
- [snapshot-silently-lacks-tables](snapshot-silently-lacks-tables.md)
- [status-by-variables-omits-lost-history](status-by-variables-omits-lost-history.md)
- [status-overlooks-a-dead-gateway](status-overlooks-a-dead-gateway.md)
- [status-overlooks-a-dead-worker](status-overlooks-a-dead-worker.md)
- [status-overlooks-lost-tiles](status-overlooks-lost-tiles.md)
- [stored-commit-answered-with-28000](stored-commit-answered-with-28000.md)
- [system-queries-lack-a-gateway](system-queries-lack-a-gateway.md)
- [timeout-is-reported-as-invalid-geometry](timeout-is-reported-as-invalid-geometry.md)
- [wrong-options-of-load-exit-with-one](wrong-options-of-load-exit-with-one.md)

## A plan or a fast path assumed too much

A rewrite ran an expression twice although it depended on chance or the clock, a shortcut missed a case, or an estimate counted the wrong thing. The answer or its cost then depended on the plan. A statement that would have to repeat `random()` is now refused, and each fast path has a plain twin with which random tests compare it.

- [broadcast-counts-rows-not-bytes](broadcast-counts-rows-not-bytes.md)
- [clock-differs-within-a-statement](clock-differs-within-a-statement.md)
- [correlated-group-fails-under-a-policy](correlated-group-fails-under-a-policy.md)
- [count-of-a-null-shape-in-a-join-by-the-second-column](count-of-a-null-shape-in-a-join-by-the-second-column.md)
- [counting-at-one-gateway-stops-an-export](counting-at-one-gateway-stops-an-export.md)
- [cte-is-drawn-again-in-a-change](cte-is-drawn-again-in-a-change.md)
- [cte-with-random-is-drawn-again](cte-with-random-is-drawn-again.md)
- [draw-at-the-gateway-is-made-again](draw-at-the-gateway-is-made-again.md)
- [execute-fails-in-a-shard](execute-fails-in-a-shard.md)
- [exists-waits-for-a-left-join](exists-waits-for-a-left-join.md)
- [export-without-shapes-is-not-in-order](export-without-shapes-is-not-in-order.md)
- [full-worker-discards-its-rim](full-worker-discards-its-rim.md)
- [group-shows-a-value-of-another-group](group-shows-a-value-of-another-group.md)
- [guarded-insert-of-one-row-is-refused](guarded-insert-of-one-row-is-refused.md)
- [hot-coordinate-counts-as-cheap](hot-coordinate-counts-as-cheap.md)
- [hull-of-a-union-holds-what-the-union-lacks](hull-of-a-union-holds-what-the-union-lacks.md)
- [keyed-groups-are-not-rolled-up](keyed-groups-are-not-rolled-up.md)
- [kmeans-depends-on-the-layout](kmeans-depends-on-the-layout.md)
- [largest-reserves-stall-a-three-way-join](largest-reserves-stall-a-three-way-join.md)
- [limit-changes-the-row-numbers-of-equally-near-rows](limit-changes-the-row-numbers-of-equally-near-rows.md)
- [limit-in-a-change-reads-everything](limit-in-a-change-reads-everything.md)
- [limit-runs-twice-under-subquery](limit-runs-twice-under-subquery.md)
- [merge-reads-the-clock-for-each-clause](merge-reads-the-clock-for-each-clause.md)
- [mode-changes-its-spelling-with-the-size](mode-changes-its-spelling-with-the-size.md)
- [nearest-ties-differ-between-copies-of-a-join](nearest-ties-differ-between-copies-of-a-join.md)
- [one-update-makes-a-join-run-whole](one-update-makes-a-join-run-whole.md)
- [pages-by-offset-miss-rows](pages-by-offset-miss-rows.md)
- [production-layout-multiplies-tasks](production-layout-multiplies-tasks.md)
- [recursion-sees-its-own-statement](recursion-sees-its-own-statement.md)
- [recursive-query-cannot-be-exported](recursive-query-cannot-be-exported.md)
- [recursive-query-with-a-box-is-not-exported](recursive-query-with-a-box-is-not-exported.md)
- [repeated-giant-in-a-semi-join](repeated-giant-in-a-semi-join.md)
- [rollup-built-from-a-key-lookup](rollup-built-from-a-key-lookup.md)
- [rollup-fails-on-a-bound-of-ctid](rollup-fails-on-a-bound-of-ctid.md)
- [rounding-chose-the-broadcast-side](rounding-chose-the-broadcast-side.md)
- [sample-of-a-view-draws-for-pairs](sample-of-a-view-draws-for-pairs.md)
- [sampling-noise-changes-the-weights](sampling-noise-changes-the-weights.md)
- [search-through-a-cast-that-folds-the-latitude](search-through-a-cast-that-folds-the-latitude.md)
- [second-of-two-equal-random-outputs](second-of-two-equal-random-outputs.md)
- [segments-multiply-remote-probes](segments-multiply-remote-probes.md)
- [set-config-in-a-subquery](set-config-in-a-subquery.md)
- [shards-need-the-same-plan](shards-need-the-same-plan.md)
- [some-questions-do-not-scale](some-questions-do-not-scale.md)
- [srid-of-rows-that-take-no-part](srid-of-rows-that-take-no-part.md)
- [stored-sample-computes-every-row](stored-sample-computes-every-row.md)
- [subquery-is-drawn-for-each-chunk](subquery-is-drawn-for-each-chunk.md)
- [subquery-runs-for-rows-beyond-the-limit](subquery-runs-for-rows-beyond-the-limit.md)
- [two-readings-of-a-dissolve-disagree](two-readings-of-a-dissolve-disagree.md)
- [union-of-many-lines-counts-shared-stretches-twice](union-of-many-lines-counts-shared-stretches-twice.md)
- [view-with-a-limit-computes-all-rows](view-with-a-limit-computes-all-rows.md)
- [window-asks-every-worker](window-asks-every-worker.md)
- [zones-chosen-by-a-subquery](zones-chosen-by-a-subquery.md)
- [zones-that-the-planner-cannot-see](zones-that-the-planner-cannot-see.md)

## Geometry broke a library's assumptions

JTS rounds crossings, takes NaN for a missing ordinate, and expects valid polygons in a plane, and PostGIS has habits of its own. Predicates are now exact, an invalid polygon [has one stated meaning](../../docs/sql.md#shapes), and tests compare functions with a real PostGIS.

- [area-predicates-round](area-predicates-round.md)
- [buffer-beyond-its-tolerance](buffer-beyond-its-tolerance.md)
- [clip-drops-a-retraced-stretch](clip-drops-a-retraced-stretch.md)
- [distance-to-collected-polygons-that-overlap](distance-to-collected-polygons-that-overlap.md)
- [flat-ends-of-a-wide-buffer](flat-ends-of-a-wide-buffer.md)
- [giant-geography-whose-parts-overlap](giant-geography-whose-parts-overlap.md)
- [h3-refuses-small-calls](h3-refuses-small-calls.md)
- [holes-that-overlap-or-leave-their-shell](holes-that-overlap-or-leave-their-shell.md)
- [line-of-one-point-does-not-load-again](line-of-one-point-does-not-load-again.md)
- [line-of-one-point-replaces-the-next](line-of-one-point-replaces-the-next.md)
- [long-geography-edges-are-inexact](long-geography-edges-are-inexact.md)
- [make-valid-wrecks-a-valid-geography](make-valid-wrecks-a-valid-geography.md)
- [mvt-geometry-differs](mvt-geometry-differs.md)
- [nan-height-or-measure-is-changed](nan-height-or-measure-is-changed.md)
- [offset-curve-differs](offset-curve-differs.md)
- [one-nan-point-empties-a-join](one-nan-point-empties-a-join.md)
- [point-exactly-at-the-limit-from-a-level-edge](point-exactly-at-the-limit-from-a-level-edge.md)
- [small-shape-differences](small-shape-differences.md)
- [subdivide-makes-other-pieces](subdivide-makes-other-pieces.md)
- [wide-geography-is-inside-out](wide-geography-is-inside-out.md)

## A coordinate lost its reference system

A file can declare its system in many places, and each was added with a precedence of its own. Exports and the console also assumed degrees, straight edges or built-in systems. Now [declarations must agree](../../docs/files.md#geometry), an unknown one fails the load until `--from-srid` decides, and an export says which system it wrote.

- [client-lacks-added-systems](client-lacks-added-systems.md)
- [code-in-crs-or-folder-is-ignored](code-in-crs-or-folder-is-ignored.md)
- [compound-system-is-refused-by-its-own-table](compound-system-is-refused-by-its-own-table.md)
- [console-csv-is-shifted-twice](console-csv-is-shifted-twice.md)
- [console-draws-a-wrong-map](console-draws-a-wrong-map.md)
- [console-draws-some-shapes-elsewhere](console-draws-some-shapes-elsewhere.md)
- [console-examples-take-metres-for-degrees](console-examples-take-metres-for-degrees.md)
- [console-hides-rows](console-hides-rows.md)
- [console-lacks-added-systems](console-lacks-added-systems.md)
- [console-map-draws-a-border-beside-its-vertices](console-map-draws-a-border-beside-its-vertices.md)
- [console-map-draws-geography-round-the-world](console-map-draws-geography-round-the-world.md)
- [console-map-fails-under-a-policy](console-map-fails-under-a-policy.md)
- [console-map-omits-eastern-longitudes-of-a-datum](console-map-omits-eastern-longitudes-of-a-datum.md)
- [console-map-omits-eastern-longitudes](console-map-omits-eastern-longitudes.md)
- [console-map-omits-more-rows](console-map-omits-more-rows.md)
- [console-result-fills-its-holes](console-result-fills-its-holes.md)
- [console-result-goes-round-the-world](console-result-goes-round-the-world.md)
- [console-result-off-the-map-has-no-notice](console-result-off-the-map-has-no-notice.md)
- [csv-takes-no-srid-for-degrees](csv-takes-no-srid-for-degrees.md)
- [darwin-core-descriptor-is-ignored](darwin-core-descriptor-is-ignored.md)
- [datum-is-shifted-twice](datum-is-shifted-twice.md)
- [declared-system-is-ignored](declared-system-is-ignored.md)
- [definitions-of-systems-are-ignored](definitions-of-systems-are-ignored.md)
- [degrees-are-read-as-metres](degrees-are-read-as-metres.md)
- [edited-projjson-is-placed-by-its-code](edited-projjson-is-placed-by-its-code.md)
- [empty-epsg-column-hides-the-datum](empty-epsg-column-hides-the-datum.md)
- [export-needs-a-right-on-the-systems](export-needs-a-right-on-the-systems.md)
- [folder-key-escapes-the-rule-of-agreement](folder-key-escapes-the-rule-of-agreement.md)
- [folder-key-turns-degrees-into-metres](folder-key-turns-degrees-into-metres.md)
- [footprint-system-governs-other-shapes](footprint-system-governs-other-shapes.md)
- [footprint-takes-its-neighbours-system](footprint-takes-its-neighbours-system.md)
- [from-srid-refuses-a-second-shape-in-metres](from-srid-refuses-a-second-shape-in-metres.md)
- [further-footprint-ignores-its-system](further-footprint-ignores-its-system.md)
- [geoparquet-export-mixes-systems](geoparquet-export-mixes-systems.md)
- [geoparquet-orientation-is-ignored](geoparquet-orientation-is-ignored.md)
- [impossible-latitude-in-other-degrees](impossible-latitude-in-other-degrees.md)
- [local-grid-is-read-as-degrees](local-grid-is-read-as-degrees.md)
- [named-footprint-ignores-its-system](named-footprint-ignores-its-system.md)
- [own-csv-is-shifted-twice](own-csv-is-shifted-twice.md)
- [own-projected-csv-is-refused](own-projected-csv-is-refused.md)
- [own-reference-system-cannot-be-exported](own-reference-system-cannot-be-exported.md)
- [own-reference-system-fails-in-the-past](own-reference-system-fails-in-the-past.md)
- [parquet-of-unknown-system-becomes-degrees](parquet-of-unknown-system-becomes-degrees.md)
- [parquet-with-an-ogc-code-is-refused](parquet-with-an-ogc-code-is-refused.md)
- [prj-beside-parquet-is-ignored](prj-beside-parquet-is-ignored.md)
- [prj-code-overrules-its-unit](prj-code-overrules-its-unit.md)
- [prj-of-a-psv-file-is-ignored](prj-of-a-psv-file-is-ignored.md)
- [prj-overrules-the-system-of-a-row](prj-overrules-the-system-of-a-row.md)
- [proj4text-is-far-off](proj4text-is-far-off.md)
- [proj4text-lacks-the-datum](proj4text-lacks-the-datum.md)
- [second-shape-of-csv-is-not-reprojected](second-shape-of-csv-is-not-reprojected.md)
- [second-shape-of-csv-loses-wgs-84](second-shape-of-csv-loses-wgs-84.md)
- [system-in-a-folder-is-ignored](system-in-a-folder-is-ignored.md)
- [unit-after-init-is-ignored](unit-after-init-is-ignored.md)
- [unknown-code-beside-degrees-is-ignored](unknown-code-beside-degrees-is-ignored.md)

## The loader guessed, and said nothing

Separators, headers, encodings, names of columns and the members of a folder or bucket were inferred from too little. A wrong guess loaded other data and exited with 0. Now an ambiguous value is read [as an option says or its file proves](../../docs/files.md#dates-numbers-and-missing-values), or else the load fails, and a note names each document or hidden file that is left out.

- [address-of-a-bucket-is-not-a-folder](address-of-a-bucket-is-not-a-folder.md)
- [append-fills-a-namesake-column](append-fills-a-namesake-column.md)
- [box-hides-a-cut-file](box-hides-a-cut-file.md)
- [client-encoding-overrules-a-byte-order-mark](client-encoding-overrules-a-byte-order-mark.md)
- [comment-overrules-a-columns-name](comment-overrules-a-columns-name.md)
- [coordinate-loses-its-thousands](coordinate-loses-its-thousands.md)
- [cp932-is-read-as-ibm](cp932-is-read-as-ibm.md)
- [csv-cut-inside-its-last-value](csv-cut-inside-its-last-value.md)
- [csv-of-few-columns-is-cut-elsewhere](csv-of-few-columns-is-cut-elsewhere.md)
- [csv-with-a-stray-tab-is-cut-there](csv-with-a-stray-tab-is-cut-there.md)
- [csv-with-comma-and-space-is-cut-elsewhere](csv-with-comma-and-space-is-cut-elsewhere.md)
- [cut-csv-loads-with-only-a-note](cut-csv-loads-with-only-a-note.md)
- [empty-folder-key-becomes-null](empty-folder-key-becomes-null.md)
- [empty-header-loses-a-row](empty-header-loses-a-row.md)
- [feature-id-is-null-where-a-property-equals-it](feature-id-is-null-where-a-property-equals-it.md)
- [fields-in-another-case-are-swapped](fields-in-another-case-are-swapped.md)
- [files-misread-or-cut](files-misread-or-cut.md)
- [folder-is-taken-for-a-marker](folder-is-taken-for-a-marker.md)
- [geopackage-journal-is-left-behind](geopackage-journal-is-left-behind.md)
- [json-array-is-loaded-as-a-header](json-array-is-loaded-as-a-header.md)
- [json-fg-shapes-become-null](json-fg-shapes-become-null.md)
- [json-fg-time-is-lost](json-fg-time-is-lost.md)
- [last-csv-line-taken-for-end-marker](last-csv-line-taken-for-end-marker.md)
- [later-load-moves-feature-ids](later-load-moves-feature-ids.md)
- [layer-leaves-out-compressed-files](layer-leaves-out-compressed-files.md)
- [load-drops-a-repeated-field](load-drops-a-repeated-field.md)
- [load-fills-a-column-beside-a-generated-point](load-fills-a-column-beside-a-generated-point.md)
- [load-misplaces-a-second-column-called-geom](load-misplaces-a-second-column-called-geom.md)
- [load-misreads-odd-files](load-misreads-odd-files.md)
- [load-passes-over-files-without-a-word](load-passes-over-files-without-a-word.md)
- [loader-changes-what-files-say](loader-changes-what-files-say.md)
- [lone-column-is-cut-at-its-comma](lone-column-is-cut-at-its-comma.md)
- [long-field-name-loads-only-once](long-field-name-loads-only-once.md)
- [members-of-features-change-their-column](members-of-features-change-their-column.md)
- [minutes-of-a-coordinate-are-ignored](minutes-of-a-coordinate-are-ignored.md)
- [null-row-is-skipped-in-csv](null-row-is-skipped-in-csv.md)
- [null-typed-part-makes-numbers-text](null-typed-part-makes-numbers-text.md)
- [own-csv-loses-empty-texts](own-csv-loses-empty-texts.md)
- [parquet-variant-is-stored-raw](parquet-variant-is-stored-raw.md)
- [piped-null-row-is-skipped](piped-null-row-is-skipped.md)
- [plain-folders-and-files-are-refused](plain-folders-and-files-are-refused.md)
- [rarer-code-pages-are-refused](rarer-code-pages-are-refused.md)
- [resumed-writers-swap-two-columns](resumed-writers-swap-two-columns.md)
- [row-number-is-taken-for-a-longitude](row-number-is-taken-for-a-longitude.md)
- [s3-listing-that-is-cut-short-loads](s3-listing-that-is-cut-short-loads.md)
- [s3-prefix-under-a-narrow-policy-is-refused](s3-prefix-under-a-narrow-policy-is-refused.md)
- [s3-profile-is-half-read](s3-profile-is-half-read.md)
- [s3-profile-without-keys-fails](s3-profile-without-keys-fails.md)
- [s3-reply-that-is-no-listing-ends-the-load](s3-reply-that-is-no-listing-ends-the-load.md)
- [second-shape-also-fills-the-first](second-shape-also-fills-the-first.md)
- [small-refusals-of-load](small-refusals-of-load.md)
- [some-cuts-are-still-set-aside](some-cuts-are-still-set-aside.md)
- [sound-files-are-refused](sound-files-are-refused.md)
- [underscore-file-is-left-out](underscore-file-is-left-out.md)
- [unfinished-files-of-a-job-are-loaded](unfinished-files-of-a-job-are-loaded.md)
- [unmapped-byte-breaks-rejects](unmapped-byte-breaks-rejects.md)

## A value changed on its way through another form

Values passed through text, a double or a parser that was meant for clients' input, and lost digits, units or bytes. Stored values are no longer judged as input, and `load` and `query` [keep every value or fail](../../docs/files.md).

- [box3d-drops-z](box3d-drops-z.md)
- [bytes-become-hexadecimal-text](bytes-become-hexadecimal-text.md)
- [durations-lose-their-unit](durations-lose-their-unit.md)
- [export-refuses-stored-values](export-refuses-stored-values.md)
- [export-rounds-boxes](export-rounds-boxes.md)
- [float-into-integer-changes-digits](float-into-integer-changes-digits.md)
- [geoparquet-export-has-measures](geoparquet-export-has-measures.md)
- [interval-with-long-fraction](interval-with-long-fraction.md)
- [list-changes-its-numbers](list-changes-its-numbers.md)
- [load-changes-values](load-changes-values.md)
- [nested-durations-lose-their-unit](nested-durations-lose-their-unit.md)
- [partial-measures-are-refused](partial-measures-are-refused.md)
- [query-from-stdin-is-garbled](query-from-stdin-is-garbled.md)
- [query-in-the-c-locale](query-in-the-c-locale.md)
- [shapefile-numbers-get-other-digits](shapefile-numbers-get-other-digits.md)
- [stored-box2d-is-rounded](stored-box2d-is-rounded.md)
- [stored-sum-wraps-around](stored-sum-wraps-around.md)
- [stored-value-cannot-be-read](stored-value-cannot-be-read.md)

## PostgreSQL's behaviour was approximated

A catalog was left empty, a setting was ignored, or a rule of typing was simplified, because nobody seemed to need it. Tools did need it, and some, such as QGIS and GDAL, hide the error and lose their user's work. Now what is missing is refused, and tests run [the real clients](../../docs/clients.md) and compare statements with PostgreSQL.

- [adbc-reads-raw-bytes](adbc-reads-raw-bytes.md)
- [aggregate-of-a-column-named-like-a-relation](aggregate-of-a-column-named-like-a-relation.md)
- [alias-of-a-function-means-a-row](alias-of-a-function-means-a-row.md)
- [answers-that-drop-a-clause](answers-that-drop-a-clause.md)
- [array-cast-spoils-backups-and-catalogs](array-cast-spoils-backups-and-catalogs.md)
- [arrays-made-from-a-vector](arrays-made-from-a-vector.md)
- [between-gives-a-parameter-two-types](between-gives-a-parameter-two-types.md)
- [binary-copy-without-trailer-is-refused](binary-copy-without-trailer-is-refused.md)
- [blank-padded-parameter-matches-nothing](blank-padded-parameter-matches-nothing.md)
- [box-distance](box-distance.md)
- [cancel-through-another-gateway-is-dropped](cancel-through-another-gateway-is-dropped.md)
- [comment-is-dropped](comment-is-dropped.md)
- [date-trunc-in-repeated-hour](date-trunc-in-repeated-hour.md)
- [described-parameters-are-refused](described-parameters-are-refused.md)
- [dump-loses-a-table-by-its-default](dump-loses-a-table-by-its-default.md)
- [dump-puts-a-table-before-its-constant](dump-puts-a-table-before-its-constant.md)
- [dumped-views-do-not-load](dumped-views-do-not-load.md)
- [errors-name-no-constraint](errors-name-no-constraint.md)
- [estimated-extent-is-null](estimated-extent-is-null.md)
- [fetch-zero](fetch-zero.md)
- [find-srid-gives-null](find-srid-gives-null.md)
- [gdal-append-stores-null-for-defaults](gdal-append-stores-null-for-defaults.md)
- [gdal-load-succeeds-and-stores-nothing](gdal-load-succeeds-and-stores-nothing.md)
- [gdal-replaces-values-of-a-serial-column](gdal-replaces-values-of-a-serial-column.md)
- [gdal-stores-an-srid-that-is-in-no-list](gdal-stores-an-srid-that-is-in-no-list.md)
- [geometries-sort-by-bytes](geometries-sort-by-bytes.md)
- [grouping-by-a-function](grouping-by-a-function.md)
- [grouping-keys-that-are-spelt-twice](grouping-keys-that-are-spelt-twice.md)
- [held-cursor-dies-with-another-statement](held-cursor-dies-with-another-statement.md)
- [held-cursor-sets-too-late](held-cursor-sets-too-late.md)
- [in-list-with-outer-column](in-list-with-outer-column.md)
- [isolation-level-is-not-kept](isolation-level-is-not-kept.md)
- [later-use-needs-the-type](later-use-needs-the-type.md)
- [length-of-a-mixed-geography](length-of-a-mixed-geography.md)
- [letters-of-a-name](letters-of-a-name.md)
- [missing-signature-does-not-exist](missing-signature-does-not-exist.md)
- [more-small-sql-differences](more-small-sql-differences.md)
- [one-parameter-gets-two-types](one-parameter-gets-two-types.md)
- [own-setting-vanishes](own-setting-vanishes.md)
- [parameter-takes-the-type-of-a-later-use](parameter-takes-the-type-of-a-later-use.md)
- [percentiles-of-nothing](percentiles-of-nothing.md)
- [pgdump-doubles-backslashes](pgdump-doubles-backslashes.md)
- [pool-reports-failure-after-commit](pool-reports-failure-after-commit.md)
- [portal-is-no-cursor](portal-is-no-cursor.md)
- [prepared-literal-follows-a-later-zone](prepared-literal-follows-a-later-zone.md)
- [prepared-statement-keeps-old-column-names](prepared-statement-keeps-old-column-names.md)
- [primary-key-missing-from-pg-constraint](primary-key-missing-from-pg-constraint.md)
- [qgis-cannot-save-some-edits](qgis-cannot-save-some-edits.md)
- [qgis-loses-edits-with-an-identity-always](qgis-loses-edits-with-an-identity-always.md)
- [qgis-shows-a-layer-as-empty](qgis-shows-a-layer-as-empty.md)
- [qgis-stores-null-for-defaults](qgis-stores-null-for-defaults.md)
- [qgis-transaction-dies-on-a-missing-catalog](qgis-transaction-dies-on-a-missing-catalog.md)
- [qgis-transaction-loses-its-edits](qgis-transaction-loses-its-edits.md)
- [quote-all-identifiers-is-ignored](quote-all-identifiers-is-ignored.md)
- [refusals-outside-utc](refusals-outside-utc.md)
- [regclass-prints-as-a-number](regclass-prints-as-a-number.md)
- [repeated-sets-of-rollup-and-cube](repeated-sets-of-rollup-and-cube.md)
- [rollback-closes-a-cursor-that-was-read-by-row](rollback-closes-a-cursor-that-was-read-by-row.md)
- [rows-in-between](rows-in-between.md)
- [savepoint-changes-the-modes](savepoint-changes-the-modes.md)
- [second-load-through-pgbouncer-fails](second-load-through-pgbouncer-fails.md)
- [separators-ignore-the-locale](separators-ignore-the-locale.md)
- [settings-are-shown-as-given](settings-are-shown-as-given.md)
- [sizes-of-relations-are-null](sizes-of-relations-are-null.md)
- [small-answers-of-a-session](small-answers-of-a-session.md)
- [small-answers-of-the-catalogs](small-answers-of-the-catalogs.md)
- [small-refusals-in-transactions](small-refusals-in-transactions.md)
- [small-silent-differences](small-silent-differences.md)
- [small-sql-differences](small-sql-differences.md)
- [small-value-differences](small-value-differences.md)
- [sqlalchemy-cannot-connect-through-psycopg](sqlalchemy-cannot-connect-through-psycopg.md)
- [subquery-of-no-columns-is-true](subquery-of-no-columns-is-true.md)
- [substring-of-untyped-bounds](substring-of-untyped-bounds.md)
- [system-without-an-srid](system-without-an-srid.md)
- [time-zone-at-login-is-ignored](time-zone-at-login-is-ignored.md)
- [time-zones-before-1970](time-zones-before-1970.md)
- [timeout-ends-an-older-cursor](timeout-ends-an-older-cursor.md)
- [to-regtype-ignores-the-schema](to-regtype-ignores-the-schema.md)
- [tools-lose-the-srid](tools-lose-the-srid.md)
- [union-forgets-type-modifiers](union-forgets-type-modifiers.md)
- [unknown-function-in-from-is-an-unknown-column](unknown-function-in-from-is-an-unknown-column.md)
- [unknown-srid-and-lost-comment](unknown-srid-and-lost-comment.md)
- [what-is-new-and-rasters](what-is-new-and-rasters.md)
- [whole-rows-with-nulls-match-nothing](whole-rows-with-nulls-match-nothing.md)
- [window-arguments-at-their-limits](window-arguments-at-their-limits.md)

## Without a common cause

These share no pattern with the others, or their cause was not found.

- [missing-licence-notices](missing-licence-notices.md)
- [port-outlives-its-server](port-outlives-its-server.md)
- [primary-key-ends-what-is-new](primary-key-ends-what-is-new.md)
- [query-does-not-start-under-common-jvm-options](query-does-not-start-under-common-jvm-options.md)
- [restart-forgets-how-long-history-is-kept](restart-forgets-how-long-history-is-kept.md)
- [restart-forgets-the-heap](restart-forgets-the-heap.md)
- [session-gets-anothers-cancellation](session-gets-anothers-cancellation.md)
- [small-gaps-in-operating](small-gaps-in-operating.md)
- [start-that-hangs](start-that-hangs.md)
- [thin-feed-looks-lost](thin-feed-looks-lost.md)
- [tutorial-alert-repeats-a-corrected-sighting](tutorial-alert-repeats-a-corrected-sighting.md)
- [writers-cannot-add-columns-to-a-new-table](writers-cannot-add-columns-to-a-new-table.md)
