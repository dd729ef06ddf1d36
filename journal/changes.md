# Changes that differed in silence

**The problem.** `UPDATE`, `ALTER TABLE`, views, temporary tables and column rules were added quickly, and
short reviews found nine silent bugs in them. docs/sql.md admitted eight more differences. The rule here was
that each must end as PostgreSQL's behaviour or as an error, whichever is smaller.

## How they were found

| method | what it found |
|---|---|
| reading the code | most of those below, and the worst: in `DELETE FROM a USING b WHERE id = b.id`, `id` meant `b`'s, so every row went. PostgreSQL calls it ambiguous |
| 150 hand-written cases against PostGIS | `jsonb` and `char` keys that let duplicates in; `INCREMENT BY +5` counting by 1; a `search_path` without `public` that still reached its tables |
| the black-box check | a retyping that ignored its label, so a retry applied `USING` twice |
| random scripts (`peers.changes`) | a check that changed its meaning with its column's type; three statements that PostgreSQL rejects; the two failures told of below |

We expected the random scripts to find the most, in tombstones of giants and in races. They found no wrong row there.
Nearly all the bugs had two causes, both in the SQL layer.

## NULL meant "give me a number"

One value stood for both, so a given NULL was numbered. A marker value for `DEFAULT` would have had to pass through
every operator. Instead the plan says whether the statement supplies the column, and `DEFAULT` in only
some rows is refused. `./geoquilt load` had relied on the confusion, and now leaves the column out.

A counter belongs to a table, so whatever would share one or turn it back is refused. One difference stays:
a stored value moves the counter. That is why generated keys need no search for duplicates.

## Definitions are kept as text

A view, a check or a default is planned afresh at each use, so it follows names and types where PostgreSQL's
follows the objects. These options were reasoned, and only the last was built.

| option | against it |
|---|---|
| keep the resolved plan | it must be printed as SQL again for backups, and ties the catalog's format to the planner's |
| plan it before and after a change, and compare | the plans differ in ids and positions even when the meaning is the same |
| **refuse a change that the text could notice** | it refuses some harmless ones, such as a new column under `SELECT *` |

Which tokens name a column now comes from the parser. A guess from their neighbours had taken the `year` of
`extract(year FROM seen)` for one, so dropping a column `year` dropped the check.

A refusal cannot see a view that another transaction has yet to commit. Locks would need waiting and deadlock
detection, so `ViewConflicts` decides at the commit: no version may pair a view with a definition that nobody saw beside it.

## What still differs

docs/sql.md lists it. We tried to refuse a word boundary in a text with letters beyond ASCII, where RE2 is wrong
next to such a letter. That also refused ordinary searches that were right, so it was taken out again.

## The random scripts

A script has single statements, blocks, and races of two open transactions, whose result must equal one of the two
orders in PostGIS. Workers restart and tiles move in between, also inside transactions, and each script ends
with a backup and a restore. Serial numbers are not compared, since they depend on the order of the rows.

On a shared machine, 40 scripts of 60 steps passed: 2,774 statements that succeeded, 472 that failed on both sides,
92 refusals, 424 races and 189 disturbances. Of 20 scripts of 150 steps, two failed. One retyped a column twice in
one statement, which is now refused. In the other we refused an unfilled materialised view that PostgreSQL's plan never
read; the test now takes that 55000 as a refusal.

Of 40 more with the races described below, two failed. An `ALTER` that kept no old column gave its new one the hidden
`true` of an empty select list, which the work above had brought in; that is fixed. So is the other: after a rebalance inside a
block, a read got 58000 with every worker up. `Load.snapshot` paired the pinned parts with the latest layout, to which
a move does not copy parts that were compacted meanwhile. A rerun of the first seed met it too, so it struck 2 scripts of 41. The load's own parts now go by the pinned layout too; `ControllerTest` failed before that, and passes.

With the conflict between two deletions planted out, 8 scripts of the first version all passed: two racing statements
seldom met on a row. Races now start with a fresh load and prefer `UPDATE`, and 1 of the same 8 seeds fails. So the
single script of a test run is a smoke test; `-Dscripts=40` is a check.
