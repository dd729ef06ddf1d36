# Statistics

**Problem.** Every equality kept 0.1 of the rows, every other condition 0.4, and a grouping 0.1. So `species = 10` among 30 million sightings
looked like more rows than all the parcels, and the wrong side of a join was moved.

## Where they are kept

Only the last was built.

| option | verdict |
|---|---|
| in each part | Exact after a truncation or a compaction. But 12 KB for each of hundreds of parts, in the catalog and in every task, and a merge for every plan. |
| in the segments, fetched on demand | A round trip before planning, and a cache to keep right. |
| one set for each table, merged at each commit | Chosen. The catalog grows by table, and tasks carry none of it. |

The price is that deleted rows are not forgotten until a commit leaves no old row. Sketches that have seen under half of a table are ignored, which is
also how a table of release 0.1 keeps its old plans. Only shares are read from them; the number of rows is the catalog's, and exact.

Each of up to 32 columns has HyperLogLog for distinct values, Misra-Gries for common ones and KLL for ranks, from Apache DataSketches.
Conditions are combined with exponential backoff and not by their product, since too small an estimate makes a broadcast. Spatial conditions, `LIKE` and
expressions keep the guesses.

## Cost

The four columns of a sighting have 12 KB of sketches, and merging two sets takes 0.1 ms. Sketching 10 million rows took 72 to 84 ns a row when one in 64 was
sampled for frequencies and ranks, most of it in KLL's weighted updates. With one in 512 it takes 39 to 44 ns. A `COPY` costs its gateway about 1,700 ns a row.
With the dearer sampling, on a busy machine (the last two of four runs, and the last of three):

| CPU of the gateway | without | with |
|---|--:|--:|
| `COPY` of 2.5 million sightings | 4.8 and 4.3 s | 4.2 and 4.1 s |
| 200 loads of 2,000 | 3.3 s | 3.2 s |

So there it is lost in the noise. The tasks of a `CREATE TABLE AS` with a million rows each showed it: 2.2 s of CPU and not 1.6. That led to the thinner sample.

## Plans

Atlas at scale 0.0075 on three workers. Atlas's ten queries, with two sets of parameters each, kept their plans. Of Fieldwork, its relatives and 150 random
questions, 13 changed theirs, with the same answers. The second of two runs:

| question | CPU ms, guessed | with statistics | KB exchanged, guessed | with statistics |
|---|--:|--:|--:|--:|
| `projected_join` | 2,095 | 1,810 | 3,372 | 2,186 |
| random 29, 32, 54, 68, 74 and 115, together | 10,208 | 5,603 | 143,364 | 73,206 |
| the other six, together | 7,194 | 7,316 | 100,119 | 96,916 |
