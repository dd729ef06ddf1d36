# The salvage needed a row's id and place from one file

**Mended.** With four workers and a bad block in every file of a small table, two to four of eight tiles stayed missing, although every value had a sound copy.

One replica had lost its ids, and the other two their y coordinates. The salvage inferred lost ids by merging the rows of the other files in the order of their keys, and a point's key needs its id, x and y.
No file had all three. Borrowing y by id does not help, since the only file with y is the one without ids.

| option | verdict |
|---|---|
| order the rows of unknown key by bounds from their neighbours | not built: a wrong order would give a row another's values, and nothing would notice |
| infer ids for each run of rows, between two stored keys | not built: equal keys at a run's border can hide one missing row behind one extra |
| **match rows by position** (`RowAlignment`) | built. Files that cover a range of keys have the same rows in it, in the same order, so only the range's first position is needed |

In 27 trials on tables of 6,000 to 60,000 rows, five had left tiles missing whose values all had a copy, and now one does. No mended value was wrong.
In that one, three of the four files had lost the block with the ids and the x coordinates, and two tiles were lost in any case.
Between two lost tiles, such a file has no known position to count from. It still has the stored key of every run's first row, so a key that just one row of another file has now serves as that position.
`PartialSalvageTest` builds this damage on five workers. Since the mending by sectors came back, `faults/cases/salvage-leaves-tiles-missing` has repeated 27 such trials, with one flipped bit in every file, and every table came back.

The first response to the failing test was to enlarge its table, without checking the guess behind that. An independent check counted the sound copies, and showed the guess wrong.
