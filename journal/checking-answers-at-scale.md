# Checking Peak's answers at full size

**Problem.** On 400 machines, Peak's reference had not finished eight sampled answers after 19 minutes on 8 cores, so no answer at that size was ever checked independently.
The verdict on the writes was printed together with that on the answers, and was lost with it. One pass for all samples costs about 4 µs a sighting, which is 33 minutes for 4 billion on 8 cores.

## Options

| option | why it won or lost |
|---|---|
| Check only cheap kinds, such as `viewport` | Not built. The wide joins, with their borders and rollups, are where a wrong answer is likeliest |
| Give each machine a range of ids, and merge the totals | Not built. It does the least work, but `unprotected` counts up to tens of millions of distinct parcels, so partial totals need a format, a merge and a way between machines |
| Give each machine whole samples | Chosen. A sample is one small file, and nothing is merged. Each machine generates all sightings again, so one sample had to become cheap |

`bench mix --save-samples` writes each answer with the writes that its snapshot held, and `bench check-samples` checks such files without a cluster. The run prints its verdict on the writes before either.
The comparison itself did not change, and a run that only saves its answers reports `answers_checked=0`.

## Making one sample cheap

These are nanoseconds of CPU for a sighting, including its generation, for one sample at scale 0.1 with the commonest species. Each is one run of 5 million sightings on an overloaded machine,
after 5 million others, when the grids were still being filled. The old and the new code gave the same ten answers there, and both give PostGIS's at the two scales on file.

| | before | after | what changed |
|---|--:|--:|---|
| `viewport`, which is all generation | 374 | 162 | Zipf's ranks use `Math.pow`, and `StrictMath.pow` only near a whole rank. The reserves' places are computed once. The rows are the same |
| `burned_reserves` | 1,768 | 626 | the query has an index of its own reserves, and a walk of an outline passes over runs of 16 edges |
| `recolonisation` | 1,846 | 332 | the query has an index of its own burns |
| `species_records` | 704 | 202 | the same |
| `land_use` | 806 | 722 | parcels are dismissed by their boxes. Generating them is still most of the cost |
| `reburns`, seconds in all | 43 | 22 | a vertex of one burn inside the other proves most pairs before JTS's polygons are made |

At full size, all burns and reserves take 91 s of CPU to make and over 9 GB to hold. So only the burns of the days that some sample reads are made, which is a tenth at most unless it is `reburns`.

The other four kinds take 260 to 520 ns. The changes in one row were not measured apart. [The run on 400 machines](peak-on-four-hundred.md) has the times at full size.

## The client's own pauses

In the earlier run the client's collector stopped it for a tenth of the time, and those pauses counted as the server's waits. The client kept a list of strings for each row of an answer,
and `species_records` returns up to hundreds of thousands of rows. It now appends to one text, and prints how long it was paused, so that a reader can judge the figures.
