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

Since [label-hides-other-statements](bugs/label-hides-other-statements.md) they are, and since [label-refill-is-dropped](bugs/label-refill-is-dropped.md) tables are told by their ancestry.
What follows is how it was before.

The first signature hashed only a statement's query and COPY's lines. A review found loads that it took for retries: `SET a = 7` and `SET b = 7`, the same lines for
other columns or the other of two tables, and a `DELETE` before an `INSERT` or after it. Columns now count, each line's hash is multiplied by that of its `COPY`, and an
`UPDATE` or `DELETE` hashes the sum so far.

Names alone would miss a table that was dropped and made again, which is common while a script is being written. A late retry after another load has replaced the table looks the same,
and `faults/` sends those. So it is refused only if the table is now empty or absent. If it has other rows, the load is still taken for a retry, with the notice.

`./geoquilt load` used to look the label up and stop. It now sends the rows again, since only the server can compare them. With many writers it repeats only the
`system.append`, and checks that its own shares are in `system.loads`; those are known by their files' names and sizes.

Release 0.1 recorded only a load's rows. Refusing every use of its labels would have failed the retries that an upgrade itself causes, so an equal count passes, with a warning.
