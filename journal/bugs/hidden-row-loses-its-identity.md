# A hidden row showed in earlier versions

Under `geoquilt.as_of`, a row that an `UPDATE` had hidden from a role showed again if it was then deleted, or had no key and a second column changed.
An `UPDATE` gives a row a new id. The planner matched old rows with today's hidden ones by a key, a serial column or the other values, and showed every row that it could not match.
Four leaks of this kind had been patched one by one.

| option | verdict |
|---|---|
| show an old row if its key is visible today | Keys are used again, as when a reload numbers the rows anew |
| carry an identity through `UPDATE` | It changes the stored format, and misses a row that is deleted and inserted again with its mark set |
| note in the catalog which columns were assigned | It misses the same case, and a policy's list of secret ids whose entry is deleted with the row |
| refuse the past once any row was deleted | It is safe, but one correction closes a table to every analyst |
| **show today's visible rows whose ids existed then** | Chosen. Every value comes from today's table under today's policies, so the past can show nothing new |

The price is that a restricted role's earlier report lacks the rows that were corrected or deleted since. The query gets a warning.
The catalog does not know when a table's deletions happened, so the warning also comes when all were before the version. A table that has only had appends is scanned once; any other is joined with its earlier ids.
The cost of that join was not measured. It replaces one or two joins on digests of the rows' text.

Stating the rule showed more ways round it, found by reading the code:

- Any view of one table that had only had appends counted as safe. But an append can hide a row from a view with `HAVING`, a window, `DISTINCT ON` or `LIMIT`. Only views that treat each row by itself are now read over changed tables.
- A view read the replaced query of an inner view, because its owner owned that one too. The statement's role is now asked.
- A recursive view reads its tables before it is translated, and so escaped the check. `ViewReads` counts from when the view is named.
- `SET TRANSACTION SNAPSHOT` took any name of the right form. A reader could choose any pinned version, and any value of `now()` for a policy's embargo. Names are now signed.

The fault check's visitor used to expect all even rows of the earlier version. It now expects exactly those whose ids are still stored, and also reads a table in which updates hide and uncover rows.
