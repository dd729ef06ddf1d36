# Journal

One entry for each key decision: the problem, the options tried with their numbers, and what failed.
An entry tells how things stood when it was written; [docs](../docs/architecture.md) tell how they are.
It also keeps the words of its day. In early entries, a *link* is a join edge, a *partner* its indexed or broadcast side, a *border*
a remote probe, a *cover* a runtime filter, a *fold* a pre-aggregation, the *ledger* the metadata store, and the *rehearsal* the JIT warm-up.

- **The main job:** [where the time goes](where-the-time-goes.md), [Peak on 96 machines again](peak-on-96-again.md), [relief in seconds](relief-in-seconds.md), [moves only for saturation](moves-only-for-saturation.md), [read-only copies](read-copies.md), [pauses and shares](pauses-and-shares.md), [thin repairs](thin-repairs.md), [herds of scans](herds-of-scans.md), [incomplete groups](incomplete-groups.md), [inside, outside or in doubt](inside-outside-or-in-doubt.md),
  [one commit](one-commit.md), [a load's round trips](round-trips-of-a-load.md), [the steps of a small load](steps-of-a-small-load.md), [faults within two seconds](faults-within-two-seconds.md), [a label that was not lost](label-that-was-not-lost.md).
  [Aged workers](aged-workers.md), [a worker that does not age](a-worker-that-does-not-age.md), [around a task](around-a-task.md), [two measures of a region](two-measures.md), [refusing in time](refusing-in-time.md), [returning mirrors](returning-mirrors.md), [pins in one round trip](pins-in-one-round-trip.md),
  [Queries that stand aside](standing-aside.md), [the client of Peak](client-of-peak.md), [transit](transit.md),
  [workers without full collections](workers-without-full-collections.md), [quicker starts](quicker-starts.md), [the first seconds after a load](first-seconds.md), [Peak under faults](peak-under-faults.md), [the scaling law](scaling-law.md), [windows on any table](windows-on-any-table.md).
- **Checks of those:** [the changes for Peak](attack-on-the-changes-for-peak.md), [release 0.5 by turns](release-0.5-by-turns.md), [costs by turns](costs-by-turns.md), [the one commit](check-of-the-one-commit.md), [rims and rollups](attack-on-rims-and-rollups.md), [rasters and connectors](attack-on-rasters-and-connectors.md), [boxes and pruning](attack-on-boxes-and-pruning.md), [pins and parts](check-of-pins-and-parts.md), [stalls](stalls-with-cores-of-their-own.md), [loads and exports](attack-on-loads-and-exports.md), [retries, rims copied ahead and admission](attack-on-retries-and-prefetch.md).
- **Rows in and out:** [loads by column](loads-by-column.md), [exports by ranges](exports-by-ranges.md), [ranks in place](ranks-in-place.md), [what is new](what-is-new.md), [chains of backups](chains-of-backups.md),
  [late loads](late-loads.md), [rows that are written twice](written-twice.md), [exports in runs](exports-in-runs.md), [backups by column](backups-by-column.md), [rasters](rasters.md), [connectors](connectors.md).
- **Foundations:** [what to build on](what-to-build-on.md), [keys, not tiles](keys-not-tiles.md), [segment files](segment-files.md),
  [the buffer pool](buffer-pool.md), [scratch files](scratch-files.md), [modules and names](modules-and-names.md), [piles of patches](piles-of-patches.md), [the default suite](default-suite.md).
- **Where rows lie:** [placement](placement.md), [replicas](replicas.md), [what grows faster than the cluster](fan-out.md),
  [400 machines](four-hundred.md) and [again](four-hundred-again.md), [the slowest of many](balance.md), [equal work](equal-work.md), [1,000 workers on one](thousand.md), [a task's overhead](task-overhead.md), [replica groups](replica-groups.md), [rims](rims.md), [frames](frames.md), [choosing mirrors](choosing-mirrors.md),
  [400 machines after the redesign](four-hundred-machines.md), [release 0.3 on 400](peak-on-four-hundred.md), [checking answers there](checking-answers-at-scale.md), [dense areas](dense-areas.md), [cutting regions](cutting-regions.md), [counting ids](counting-ids.md), [warm starts](warm-starts.md), [lasting rollups](lasting-rollups.md), [stored rims](stored-rims.md), [after a move](after-a-move.md), [cheap moves](cheap-moves.md), [settled loads](settled-loads.md), [the compiler after an outage](compiler-after-an-outage.md), [overlapping epochs](overlapping-epochs.md), [measured work](measured-work.md), [routing by milliseconds](routing-by-milliseconds.md).
- **Joins:** [borders](borders-are-pulled.md), [the join index](join-index.md), [folding](folding.md),
  [distances](distance-joins.md), [halos and neighbours](halos.md), [geography](geography.md), [predicates](predicates.md), [overlays](overlays.md), [hard cases](hard-cases.md),
  [computed shapes](spatial-exchange.md), [a second column](second-column.md), [odd rows](odd-rows.md), [the packages](join-packages.md),
  [a worker's roofline](worker-roofline.md), [packed filters](packed-filters.md), [sides and late loads](sides-and-late-loads.md), [rollups](rollups.md), [the group join](group-join.md), [the Vector API](vector-api.md), [shards and feeds](shards-and-feeds.md), [Peak](peak.md), [a worker under it](worker-under-peak.md), [invalid polygons](invalid-polygons.md), [an attack on the fast paths](attack-on-fast-paths.md), [comparisons of earlier builds](earlier-comparisons.md),
  [from points to totals](points-to-totals.md), [chains through giants](chains-through-giants.md), [their trial from outside](trials-of-chains-walks-and-sorts.md), [crossings](crossings.md), [kept functions](kept-functions.md).
- **Running a query:** [a query's cost at its gateway](gateway-cost.md), [scheduling](scheduling.md), [fairness](fairness.md), [checkpoints](checkpoints.md), [a gateway under attack](gateway-under-attack.md), [a second attack](second-attack.md), [streaming](streaming.md), [stragglers](stragglers.md), [sick workers](sick-workers.md), [warm-up](warm-up.md), [grouping](grouping.md), [exchanges](exchanges.md),
  [flat values](flat-values.md), [large results](large-results.md), [windows under overload](windows-under-overload.md), [large groups](large-groups.md), [memory](memory.md), [larger than memory](larger-than-memory.md), [the cache of derived data](derived-data-cache.md),
  [overload](overload.md), [beside a runaway query](beside-a-runaway.md), [the dress rehearsal](dress-rehearsal.md), [the ahead-of-time cache](ahead-of-time-cache.md), [staggered merges](staggered-merges.md).
- **SQL:** [on Calcite](sql-on-calcite.md), [expressions](expressions.md), [kernels](kernels.md), [their layers](layers-of-expression.md), [projections](projections.md), [odd shapes](odd-shapes.md), [subqueries](subqueries.md), [recursive walks](recursive-walks.md),
  [regular expressions](regular-expressions.md), [PostgreSQL's tests](outside-suites.md), [what analysts write](analyst-sql.md), [unsupported syntax](unsupported-syntax.md), [changes](changes.md),
  [the order of rows](row-order.md), [two readings of one part](same-rows-twice.md), [exact rewrites](exact-rewrites.md), [decisions in the plan](decisions-in-the-plan.md), [statistics](statistics.md), [guards and chance](guards.md), [random SQL](random-sql.md), [spellings of joins](spellings-of-joins.md).
- **Keeping data:** [the catalog](catalog.md), [commit and simulation](commit-and-simulation.md), [the controller](controller.md), [dead links](dead-links.md),
  [many writers](bulk-load.md), [small loads](small-loads.md), [writes where the rows lie](parallel-writes.md), [stored formats](stored-formats.md), [load labels](load-labels.md),
  [the namespace](namespace.md), [sequences](sequences.md), [keys and conflicts](keys-and-conflicts.md), [counters](counters.md), [moves and clones](clones.md), [versioned segments](versioned-segments.md),
  [group commit](group-commit.md), [producers](producers.md), [the index of ids](key-index.md), [upserts](upserts.md), [a bulk load's profile](load-profile.md),
  [parallel COPY](parallel-copy.md), [row locks](row-locks.md), [history](history.md), [added columns](added-columns.md), [one committer](one-committer.md), [half-alive gateways](half-alive-gateways.md).
- **Clients:** [the protocol](postgresql-protocol.md), [files](files.md) and [their values](files-keep-their-values.md), [the COMMIT of a failed block](commit-of-a-failed-block.md), [the console](console.md),
  [files as they come](files-as-they-come.md), [moving in and out](moving-in-and-out.md), [tiles and functions](tiles-and-functions.md), [the order of shards](order-of-shards.md), [that of a `SELECT`](order-of-a-select.md).
- **Operating:** [backups, stops and monitors](operating.md), [security](security.md), [rights](rights.md), [administration](administration.md), [fuzzing](fuzzing.md), [faults on disks](faults-on-disks.md).
- **Faults of release 0.3's design:** [rights of one moment](rights-of-one-moment.md), [conflicts of definitions](definition-conflicts.md), [deleting on recorded facts](deleting-on-recorded-facts.md),
  [lock queues](lock-queues.md), [putting objects back](putting-objects-back.md), [whole replicas](whole-replicas.md), [ids of columns](column-ids.md), [columns of policies](columns-of-policies.md),
  [references to roles](references-to-roles.md), [table locks](table-locks.md), [isolation specs](isolation-specs.md), [what the fixes cost](cost-of-the-fixes.md); the verdicts [before those fixes](verdicts-before-the-fixes.md), [after the first](verdicts-after-the-first-fixes.md), [after the redesigns](verdicts-after-the-redesigns.md), [of release 0.5](verdicts-of-release-0.5.md), [of every promise](verdicts-of-every-promise.md) and [after the last fixes](verdicts-after-the-last-fixes.md);
  the leads on [storage](leads-storage.md), [transactions](leads-transactions.md), [rights](leads-rights.md) and [files](leads-files.md); [contradictions](contradictions.md), [PostgreSQL's suite](regress-before-release-0.4.md), and the [bugs that are open](open-bugs.md).
- **The rules of release 0.6:** [errors answer only work](errors-answer-work.md), [true exit codes](true-exit-codes.md), [versions and times](versions-and-times.md), [the same rows twice](same-rows-twice.md), [exact rewrites](exact-rewrites.md),
  [one barrier](one-barrier.md), [one door](one-door.md), and [what they cost](cost-of-the-fixes-of-0.6.md). Independent tests tried [the core](test-of-the-core-at-0.5.md), [the clients](test-of-the-clients-at-0.5.md) and [the operator's tools](test-of-the-operators-tools-at-0.5.md) before them,
  and then [the commit and history](attack-on-the-commit-and-history-of-0.6.md), [backups and starts](attack-on-the-backups-and-starts-of-0.6.md), [the barrier and the rewrites](attack-on-the-barrier-and-rewrites-of-0.6.md), and [the later fixes](attack-on-the-last-fixes-of-0.6.md).
- **Past runs:** [release 0.1](benchmarks-of-release-0.1.md), [many machines](scale-of-earlier-releases.md), [hard cases](hard-case-runs.md), [isolation](isolation-runs.md), [outside suites](conformance-runs.md).
- **Bugs:** an [index by cause](bugs/README.md) of the files that each give one bug, its fix and its cost; the [numbered promises](../faults/PROMISES.md); the [check of the promises](promise-check.md), and [of the one committer](check-of-the-one-committer.md); [runs of the fault check](fault-check-runs.md); [changed tests](changed-tests.md); [cases that tests have replaced](cases-and-their-tests.md); [a third attack](third-attack.md), and others on [feeds and rights](attack-on-feeds-and-rights.md), on [group joins and hidden rows](attack-on-group-joins-and-hidden-rows.md), on [history and borders](attack-on-history-and-borders.md), on [searched joins](attack-on-the-searched-joins.md) and on [the path from points to totals](attack-on-the-star-path.md).
