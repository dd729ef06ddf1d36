# The whole policy is the barrier

## The problem

Four leaks at 128b8ce3 ran a reader's code on hidden rows, and two of them had been mended before. Each mend had named what to fear: terms that may fail, errors that were foreseen.
The optimiser and the workers compute ahead in many places, and each place had to guess which terms were the policy's.

## The rule

- Every term of a policy, or of a view that hides rows, is a `Guard`. Guards are the first terms of their scan and never leave it.
- Only what is `Leakproof` runs on a hidden value: connectives, tests for NULL, and comparisons of scalars. It must stay so through the view's columns.
- A barrier that is more than a filter stays a `Fence`. Over a spatial join it now stays in the plan that runs, too.
- A search spares rows by boxes that hidden rows help to draw. So beside hidden rows, each step that is not leakproof, or among the `LeakproofEdges`, first runs alone.

## Options

| option | verdict |
|---|---|
| The policy as one sealed term | Not built. A policy with a comparison and a spatial term would have lost its packed test and its bitmap of hidden rows |
| `coalesce(term, false)` as the mark, as before | A reader can write that, and so have her term taken for the policy |
| A field of `Scan` | Cleaner, but about 35 places construct one. A mark in the term survives all of them |
| A fence after each step that may fail, in place of running it first | Not built. It would run once, and hide its time too, but its table could no longer be searched by place |
| Tabulate only the values that visible rows have | Not built. It needs a pass over the segment for each policy and version, and the evaluator's own dictionary is lazy already |

A view over a table with a policy is a mere reader to that policy, since any loader can write one. So only the innermost guards may be tabulated.
An independent test found that this trust [went too far](bugs/own-policy-locates-hidden-rows.md), that the list [had a cast too many](bugs/cast-to-oid-reads-hidden-values.md), and that a first run [could be a whole join](bugs/one-update-makes-a-join-run-whole.md).

## The test

`TwinDatabasesTest` starts two clusters that differ in their hidden rows, values, places and past, in 14 ways of hiding, for points and for areas. It draws statements from templates, and compares rows, order, errors, notices, plans and the console's replies.
At 128b8ce3 it finds the window, the negative distance, the backup, the console, `EXPLAIN` and both refreshes. It also finds the order, and two leaks that nobody had reported: a [policy without a column](bugs/policy-without-a-column-guards-another-table.md) and a [view's function](bugs/comparison-takes-a-views-function-to-hidden-rows.md).

**Wrong guesses.** At first each statement went to one random relation, and the test missed both the window and the negative distance. Each needs one form of policy, one condition and the right place together. Now each statement goes to every relation, one table has 200,000 points, and the join of a table to itself by a negative distance has a template of its own.
A blurred row first kept the id for which one condition divides by zero. A statement could then fail in two ways on visible rows, and the workers raced to report theirs.
And `HiddenValuesTest` first passed without the fix. Its dear expression made large texts, so something ended it within seconds, and the worker swallowed that as it swallows errors.

## What it costs

A role with only grants joined a million points to 2,500 polygons, on two workers and four cores of a machine whose load was 65 to 97. The builds ran by turns, three times. Each figure is the median of 20 queries in ms, after 25 to warm up, so only the larger differences mean anything.

| query | 128b8ce3 | with the barrier |
|---|--:|--:|
| counts by polygon, under `NOT rare` | 57, 46, 46 | 40, 51, 52 |
| the same under `NOT LIKE`, which no longer runs twice | 67, 60, 54 | 29, 39, 47 |
| under `NOT rare`, with the reader's own `LIKE` | 52, 51, 47 | 49, 58, 61 |
| no policy, but deleted rows | 38, 33, 31 | 27, 38, 31 |
| the same for one polygon, with a `LIKE` that is now tried on the whole table | 24, 24, 20 | 22, 35, 40 |
| through a view that joins by place | 43, 32, 31 | 37, 42, 45 |
| `LIMIT 10` under a policy, which now scans the table | 15, 14, 13 | 21, 27, 26 |
| 10,000 rows under a policy, which are now sorted | 126, 107, 100 | 137, 137, 127 |

The cost of the `LIKE` for one polygon, and of the `LIMIT`, grows with the table. Neither was measured on a larger one, nor was the main job run under a policy.

## What is left

Time. A reader's dear expression on her own rows runs once alone, and once more only where a box reaches, which hidden rows may have widened.
