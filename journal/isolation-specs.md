# PostgreSQL's isolation specs

**Question.** Do the schedules that PostgreSQL's own developers wrote end alike on Geoquilt?

**Method.** A throwaway driver played the 127 specs of `src/test/isolation/specs`, at 4fc38f64346 of `REL_15_STABLE`, on Geoquilt and on PostgreSQL 15. It compared which step waits, and each step's rows, tag or SQLSTATE, but no plans. None of the specs is in this repository.
Where a spec lists no permutations, it drew up to 20. It skipped the setup statements that Geoquilt refuses, and gave up most specs after five refused permutations.

## Tally

109 specs need something that Geoquilt refuses, mostly `SERIALIZABLE`, `FOR UPDATE`, foreign keys, partitions or PL/pgSQL. The other 18 have 105 permutations that ran.

| permutations | specs | outcome |
|---|---|---|
| 84 | among others `eval-plan-qual`, `insert-conflict-do-nothing`, `insert-conflict-do-update`, five of `merge-*`, and `timeouts` | They are the same in every step |
| 7 | `truncate-conflict`, `reindex-concurrently` | Geoquilt does not wait, since neither a reader nor `REINDEX` takes a lock |
| 6 | `ddl-dependency-locking`, `intra-grant-inplace` | Schemas, functions and grants have no locks. The four that I read gave 40001 where PostgreSQL waits |
| 4 | `sequence-ddl` | `nextval` and `ALTER SEQUENCE` do not wait for each other. A restart that would repeat numbers gets 40001 |
| 3 | `merge-insert-update` | A `MERGE` that has waited for another's insert of its key updates that row. PostgreSQL gives 23505 |
| 1 | `eval-plan-qual` | It is void: its rows lie in inherited tables, which were refused |

Twelve of the refused specs were also played with `REPEATABLE READ` in place of `SERIALIZABLE` on both systems. 130 of their 137 permutations are the same. In the other seven, the `COMMIT` of a failed block gives 40000, [on purpose](commit-of-a-failed-block.md).

## The difference in rows

Only the `MERGE` stored other rows without an error. That [has been mended](bugs/waiting-merge-runs-again-whole.md).

The specs found less than [the seeded schedules](table-locks.md) and the independent tests did. They showed none of the bugs of rechecks that those found.

## The run for release 0.5

Another throwaway driver played the same specs on release 0.4, and again after [the fix of upserts](bugs/upsert-fails-on-an-outdated-row.md). It also compared all tables at the end of each permutation.
It took at most 70 permutations of a spec, and set aside one in which Geoquilt gave 0A000, 42P01, 42883 or 42601. So `truncate-conflict` and some others of the first run were left out.

Of the 110 permutations that ran after the fix, none stored other rows without an error. The `MERGE` that differed above now gives 23505.

| permutations | specs | outcome |
|---|---|---|
| 79 | among others `eval-plan-qual`, `insert-conflict-*` and `merge-*` | They are the same in every step |
| 3 | `merge-insert-update` | Only the `COMMIT` of the failed block differs, [on purpose](commit-of-a-failed-block.md) |
| 13 | `eval-plan-qual` and three others | They are void, since they need a system column such as `ctid`, or a setting that Geoquilt lacks |
| 5 | `reindex-concurrently` | Geoquilt does not wait |
| 6 | `ddl-dependency-locking`, `intra-grant-inplace` | The commit gives 40001 where PostgreSQL waits |
| 4 | `sequence-ddl` | `nextval` does not wait for an open `ALTER SEQUENCE`, and draws by the committed definition |

Release 0.4 gave the same, but for one 42703 that [is now 42883](bugs/unknown-function-in-from-is-an-unknown-column.md).
The 35 specs that name `SERIALIZABLE` were also played with `REPEATABLE READ` in its place, up to ten permutations each. Of 141 that ran, 122 were the same, seven differed in that `COMMIT`, and two were void.
The other ten were marked as different because the driver printed the two servers' names of UTC differently; the one that I read had the same rows. On release 0.4, `READ COMMITTED` gave the same counts.

The specs showed neither bug of upserts that the project's own cases had found: none of those that can run makes `DO UPDATE` fail on the old row.
