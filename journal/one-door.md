# One door to rows, and one to summaries

## The problem

Three leaks had one form: a second way to the same thing, with a rule of its own. `COPY ... (FORMAT backup)` made its own scan. The console, `EXPLAIN` and `ST_EstimatedExtent` each decided alone who may see an extent, and only the last knew that it covers deleted rows.

## Rows

| option | verdict |
|---|---|
| Add the two missing checks to that `COPY` | It would have been the third copy of the rules for the past |
| A `Scan` that only `TableAccess` can construct | Not built. Some twenty rewrites copy scans, and the write path searches keys and conflicts with no user at all |
| **`TableAccess.storedRows`, and a list in `LayeringTest`** | Chosen. Outside the optimiser and the workers, a class that makes a scan must be on the list |

A bound name also carried an unchecked scan, which only one caller used, to ask whether it was a list of values. That is gone.

## Summaries

`VisibleSummaries` has the rule: the whole table must be readable, and the role must own it or no row may have left it. `LayeringTest` keeps sessions and the console from asking a table directly.
The optimiser reads summaries in dozens of places, so it is blinded once, as under a policy. The question was for whom.

| option | verdict |
|---|---|
| Treat every table with a removed row as concealed | Not built. One `UPDATE` would take `EXPLAIN` from all analysts, and sort all their results |
| Blind only what `EXPLAIN` prints | Not enough. A failing condition finds a deleted row's box as it finds a hidden one's, and a dictionary keeps deleted values |
| Blind all roles but the owner, and try their conditions first | Not built. The main job's analysts have the role `reader` and work beside a feed, and would scan whole tables for each `LIKE` |
| Exempt a role whose grant is older than the removal | The catalog dates neither grants nor deletions beyond its history |
| **Blind the roles without `reader` always, and that role for a plan that it is shown** | Chosen |

The role `reader` already sees the tiles and their weights, which removed rows have shaped. It can still trace such rows by errors and time, as PostgreSQL's readers can by estimates and timing until a vacuum. The manual says so.

Treating that role like the others would end the leak by errors, and was measured with a role that has only grants. One worker had 10 million sightings, of which one was deleted. The roles ran by turns, three times.

| query | `reader` | blind |
|---|--:|--:|
| 120 of Atlas's, in all | 0.5 to 0.6 s | 0.6 s |
| the sightings of one reserve with `species % 7 = 1` | 3 to 14 ms | 21 to 119 ms |
| the same with a `LIKE` on a computed text | 4 to 30 ms | 1,300 to 1,900 ms |

The last two grow with the table, since the condition is first tried on all of it. One correction would so cost every analyst a scan, while tiles and time would still tell. So it stays. Running a failed query again, with each condition after all joins, would cost nothing otherwise, and was not built.

## What is left

- That a table has lost rows is no secret, since its extent then vanishes. It stays so until the table is rewritten.
- A blind plan still follows the kinds and SRIDs of hidden shapes, their width and count as powers of two, and the frequencies of categories.
