# Load labels

**Problem.** Any load under a committed label was taken for a retry. A second user's rows were answered `INSERT 0 3`, with a notice that few clients show, and stored nowhere.

A label is an idempotency key, and such keys are kept with a fingerprint of their request. These were weighed; only the last was built.

| way | against it |
|---|---|
| labels of each user's and table's own | `system.loads` would have several rows for a label, and the same user's other rows would still vanish |
| compare the rows that the load would store | an honest retry differs: serial numbers, `now()`, an `UPDATE` that finds its own work, a source that has grown |
| compare tables by id | a retry of `DROP`, `CREATE` and `COPY` makes new ids, and so does an `ALTER TABLE` between the attempts |
| **compare what the client sent**: the user, the tables' names, and a sum of hashes of COPY's lines and of statements | a retry that is worded otherwise is refused |

That last error is on the safe side: it says that the label is committed, and nothing loads twice. `TRUNCATE` and `CREATE TABLE` are not hashed, because
`./geoquilt load --replace` creates the table at its first attempt and truncates it at the second.

Since [label-hides-other-statements](bugs/label-hides-other-statements.md) they were, and since [label-refill-is-dropped](bugs/label-refill-is-dropped.md) tables were told by their ancestry.
All of that has been [replaced](#the-decision-refuse-and-never-compare). What follows is how it began.

The first signature hashed only a statement's query and COPY's lines. A review found loads that it took for retries: `SET a = 7` and `SET b = 7`, the same lines for
other columns or the other of two tables, and a `DELETE` before an `INSERT` or after it. Columns now count, each line's hash is multiplied by that of its `COPY`, and an
`UPDATE` or `DELETE` hashes the sum so far.

Names alone would miss a table that was dropped and made again, which is common while a script is being written. A late retry after another load has replaced the table looks the same,
and `faults/` sends those. So it is refused only if the table is now empty or absent. If it has other rows, the load is still taken for a retry, with the notice.

`./geoquilt load` used to look the label up and stop. It now sends the rows again, since only the server can compare them. With many writers it repeats only the
`system.append`, and checks that its own shares are in `system.loads`; those are known by their files' names and sizes.

Release 0.1 recorded only a load's rows. Refusing every use of its labels would have failed the retries that an upgrade itself causes, so an equal count passes, with a warning.

## The decision: refuse, and never compare

**How we knew that comparing had failed.** The labels' code grew from 101 lines to 2,290, with fourteen behaviours, 33 entries in [bugs](bugs) and three known issues, and its manual had 1,272 words.
It still lost rows with no fault at all: `INSERT INTO t SELECT n FROM stage` under a used label, after the staging table was refilled, answered `INSERT 0 3` and stored nothing.
The wrong guess was the table's last row above. What a client sends does not decide what a statement stores, and no server can tell a retry from another load for arbitrary SQL.
Each fix added a case, because a retry was *answered with success*, so that a script went on as if its tables were as its first attempt had found them.

| way | verdict |
|---|---|
| go on mending the comparison | each fix led to another; and it hashed rewritten tokens, so the parser could not change |
| answer a retry with its saved answer, as Stripe does | works for one request, and not for a conversation whose later statements depend on earlier ones |
| refuse with 42710, as for another load before | its old hint told clients to choose a new label, which doubles a true retry |
| **refuse every write with a code of its own, 23G01, as Doris refuses a used label** | built. Programs that expect a retry to succeed must change |

The rule is `TransactionLabel` and `LabelFailure`, and one test in `Catalog.commit`. Its parts have these reasons:

- **Definitions are refused too.** Otherwise a resent `DROP; CREATE; COPY` drops the table, and is then refused its rows.
- **The check is made before a statement is described,** and not only when it asks for the load. A resent `INSERT ... SELECT` whose source is gone would get 42P01 from the description.
- **Any error of a write is looked at again.** A retry that races its first attempt passes the first check, and then meets that attempt's key, table or deletion. One lookup where errors are reported turns all of those into 23G01, so no statement needs a case of its own.
- **An error or a rollback refuses later writes** until `SET` or `RESET`, since `psql -f` goes on after errors. Once the label has committed, 23G01 takes precedence over that 55000, but only while the same label is set.
  An error that `ROLLBACK TO` undoes does not end the load: the client has chosen to go on, as `ON_ERROR_ROLLBACK` does. We feared that GDAL's probes would trip this rule; `ogr2ogr -overwrite` and `-append` do not.
- **`SET LOCAL` leaves nothing behind.** Behind a transaction pooler, a refusal that outlived the transaction would hit another client. `PooledLabelsTest` runs PgBouncer.

An independent test found two holes in the first version. Filling a temporary table committed the label, so a client that died before its real `INSERT` was later told "already stored".
And a `SET` that itself failed (too long a label, a missing quote) left no guard, so that each run of the script loaded without a label. Temporary rows now count as definitions do, and a failed `SET` refuses writes.

`./geoquilt load` can compare, since it has the files. It stores a digest of them and of its options, and `system.loads` names the tables that a load filled by their lasting ids, so a table made anew is not mistaken for the old one.

### Keeping labels for good

"Never twice" used to last for 20,000 labels, and not through a restore. These ways to keep them all were weighed; only the last was built and measured.

| way | against it |
|---|---|
| never delete the two entries of each record | several hundred bytes of heap for each entry that the catalog's measure does not see, and a listing of their directory outgrows ZooKeeper's 1 MB answer |
| every commit rewrites a hash bucket | up to 96 KB written by each labelled commit, a migration, and no cheap way for `system.loads` to know what has changed |
| **commits as before; the controller moves old labels into 256 buckets, 2,000 at a time** | one more read for each lookup, and one for the quota |

The quota is in bytes, 24 MiB, which is under the size at which the smallest coordinator gives up statistics. With heaps of 384 MiB, on four busy cores, one run each:

| labels of 30 characters | a query of `system.loads` | a retry, with its connection | a new label |
|--:|--:|--:|---|
| 50,000 | 0.6 s | 0.10 s | stored |
| 400,000 | 1.8 s | 0.03 s | stored |
| 500,000 | 2.6 s | 0.05 s | 53400 |

At 500,000 a backup took 12 s, its restore 24 s, and forgetting them all 2 s. `system.loads` is read whole even for one label, and `./geoquilt load` reads it once; pushing `label =` down would end that cost.
A feed of many labelled commits a second would fill the quota in hours, and needs a producer's sequence number instead, which is not built.

A backup's labels must come back exactly when its rows do: earlier, a failed restore would call absent loads stored; later, a retry would double rows. They do not fit in one ZooKeeper transaction,
so they are written first, and count from the moment when the restore's commit creates one marker.
