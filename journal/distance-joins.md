# Distance joins: who goes to whom

**Problem.** The first rule was "the smaller side probes the larger". It suits `near_fires` (a few
burns, 500 m). But timing joins that Atlas does not have showed `ST_DWithin(parcel, reserve, d)` at
12.2 s and `ST_DWithin(sighting, reserve, d)` at 4.7 s on 8 workers, against 0.16 s for
`ST_Contains(reserve, parcel)`. A giant probed from its home, so one worker gathered all its partners, and JTS
indexed the giant's edges again whenever another shape came between its rows.

**Changes.**

- A partner of at most 5,000 rows is broadcast when that is cheaper than sending probes to it, and the
  cost of a probing table with giants now counts the partners that would be gathered.
- Planar distances are decided on outlines (`Nearness`); JTS gets only pairs within rounding of the limit.
- Large shapes stay prepared while others come between their rows.

Afterwards the first join took 1.1 s and the second 4.6 s, both on *one* worker of an overloaded
machine, where before they had eight workers of a quiet one. They were not timed alike.

**Left alone.** A distance join of two large tables, the smaller with giants, still gathers each
giant's partners at its home. It is right, and slow.

**Nearest neighbours** are a distance join whose radius triples until enough partners are within it.
The first radius assumes an even spread, so a polygon over a city looks at every point inside it:
three nearest sightings for each of 5,000 burns took 7 s.

## What real maps showed

93 joins on real countries, coasts, counties and towns ([hard-case-runs.md](hard-case-runs.md)), on six
one-thread workers of a busy machine. Eight did not end in 15 s or failed. Each figure is one run.

| join | cause | change | then |
|---|---|---|--:|
| coasts near 513,000 plots, on geography | a coast that wraps reaches everywhere | a loose reach is tested on the sphere, box by box | 2.4 s |
| coasts near coasts | every probe is widened by the table's worst bulge | that is now a cost, and such a table is broadcast | 1.2 s |
| `&&` on geography | all pairs | it implies a distance, of the two boxes' diagonals | 3.2 s |
| within `a.r + b.r` | all pairs | each side widens by its own term | 2.0 s |
| `ST_Contains OR ST_Crosses` | all pairs | `ImpliedConditions` adds the contact that both need | 0.5 s |
| two subqueries, each of overlays of two tables | a cross product, as only one table was added at a time | the far side of a `Bridge` is joined first | 1.4 s |
| the nearest coast of each town | 53200: a giant was counted once for each list | once in all | 6.5 s |
| the nearest US county of each town on earth | from afar, a tripled radius takes in the whole table | round reaches, and one row in 16 goes first to show the others how far to look | 9.1 s |

For the last, a best-first search on each worker was considered. It needs a second kind of border
question, and cannot see the join's further conditions. The hints need neither, and a bad one costs
only time. PostGIS takes 8.4 s on one core, and 0.3 s for the `&&`, so those two are still slow.
