# What is new: `system.added` and `system.removed`

## The problem

Nobody could learn which rows had arrived. Polling a feed by serial id missed 20 rows of 14,660, because a load with small ids can commit late. Comparing two versions by hand took 7 s to find 101 rows among 9 million.

## The model

Rows and tombstones already carry the version of their commit, so the commit did not change, and nothing new is stored.

- **Added rows** are the table's log with its floor raised to `since`. That is how `TRUNCATE` spares later loads, so the layers could read it already.
- **Removed rows** are the rows up to `since` that a tombstone in (`since`, `until`] names. The log gets a `Delta`, and `LayerMap` takes only layers that answer both versions.

A row is what one `INSERT` or `UPDATE` wrote. No values are compared, so an update that changes nothing is in both results.

| question | choice | what lost |
|---|---|---|
| Two views for removed rows, or one? | One cover of layers, which must answer both versions | A view at `since` and another of the later tombstones. Layers overlap, and the second could take one that has dropped a row with its tombstone. That would be a partial answer, and not *missing* |
| How do joins learn of it? | They do not. `DeltaSegments` gives them ordinary segments | A filter in each scan. Join indexes, rollups and the boxes that prune the other side would all have been those of the whole segment |
| Few rows in a large segment | They are copied into a segment in memory, which has its own derived data | Hiding the others, as for a later version. That stays as the plain twin, for over an eighth of a segment, 65,536 rows or 8 MiB |
| Rims | None for a delta | A rim is keyed by its floor, so each look would have left a copy behind for ten minutes |
| Rights | The call is a table of the past under another id, so `PastTable` decides | Rules of its own. Only the search for rows that are gone was narrowed, so a role under a policy is refused only if one of *these* rows is gone |
| A `TRUNCATE` that spared a load | If `since` lies between the two commits, an anti-join by row id | Reading the old log at the new floor. No layer need answer that version. A watcher beside a feed meets this case at every truncation |
| A rewritten table | 55000 | Reporting all rows as removed and added. `ADD` and `DROP` of one column would then repeat every alert |
| Another table has taken the name | All of one are removed and all of the other added, if their columns agree | Following the oid. A stored join would keep the old table's rows without a word |
| Views | Refused | The table's name is a string, so a view would not follow a rename, and it would lend its owner's past |
