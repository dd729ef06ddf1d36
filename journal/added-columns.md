# ADD COLUMN without a copy

**Problem.** Segments match columns by position, so `ADD COLUMN` wrote the table again. Any load that committed meanwhile failed it, so under a feed it never succeeded. With history it would also have doubled the table for a day.

| where old rows get their value | verdict |
|---|---|
| in the plan, by `CASE` on the row's id | Filters on that column would lose the packed lanes for good |
| in the footers of newer segments | It changes the segment format, and a table may have no newer segment |
| **in the table's change log** | Chosen. The log already reaches tasks, checkpoints, copies and history |

A worker opens the same file a second time with constant fields of no bits, so scans, filters and rollups need no case for it. The next merge writes the constant out, which takes no room.

- A task of an open transaction brings columns that may be rolled back. So a worker never remembers them for its merges, and its views and rims have them in their keys.
- A merge in memory knows only changes. It refuses segments of different widths, and the next checkpoint merges them.
- `system.append` must pass the source's values on. If both tables got one column with different defaults, it refuses.
- An empty table is still replaced by a copy. That costs nothing, and a concurrent load cannot then break a new `NOT NULL`.

On 34 million rows it took 1.8 s, as the first statement of a cluster that had just started. The new object for a segment has none of the old one's cached data, so rollups are built again once. That was not measured. The new column has no statistics.
