# A group showed another group's value, and another after a fault

**Shown by** `group-shows-a-value-of-another-group`, `aggregate-shows-a-value-of-another-group` and `join-shows-a-value-of-another-zone`: `SELECT
DISTINCT *` turned `30 days` into `1 mon`. `group-is-lost-when-a-shuffle-file-is-made-again`: a worker's death lost 479 groups and doubled 469.
`small-value-differences`: a group of -0 showed 0.

**Found by** the review of 2ac506ec.

**Cause** Keys were rebuilt from coders that keep the first of a column's equal values, for all groups. And within a group the first to arrive stood
for it, so a shuffle file that was made again could spell a key otherwise, and send it to another partition.

**Fix** `Spelling` orders equal values. `Representatives` keeps for each group, or pair of a group and a value, its first row in that order, in
partial and final states alike. `min`, `max` and collecting `DISTINCT` aggregates choose by it too. `INTERSECT ALL` and `EXCEPT ALL` number equal rows
by their text, and a window over values that can differ no longer counts its peers as the same.

**Test** `EqualValuesTest` (a value of the group's own, the same in two orders of arrival), the transcript `spellings.sql`, and
`RandomQueries.ofSpelling`.

**Cost** Grouping by floats, numerics, intervals, `jsonb`, `char(n)` or records compares each row once more, and holds one more value for each group.
Not measured. Other keys cost nothing more.

**Attacked.** Numerics, zeros and intervals of several spellings were grouped, intersected and read from correlated subqueries, and 900,000 groups with keys of 150 bytes on workers of 1 GB kept their shortest spellings. Nothing broke. Later, 104 groupings, windows and set operations over six such types gave the same bytes by four ways of moving and spilling rows. Of 219 shuffled and spilled queries under 13 kills of workers, five kinds of which were keyed by such values or their text, none gave other rows; 21 of one kind got 53200 for a single group's distinct values, under a limit of 16MB.
