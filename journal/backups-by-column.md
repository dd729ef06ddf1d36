# Backups hold blocks of columns

**Problem.** A restore ran at half a million rows a second. One thread of the client decompressed and scanned all the text twice, and printed a new number on each line. The gateway then parsed it.

A backup's files now hold the `ColumnBlock`s that `COPY ... (FORMAT backup_columns)` gives, in Zstandard, under the same names. That is format 6. Files of text are restored as before.

| question | choice | what lost |
|---|---|---|
| How do ids become positions? | The client overwrites a block's first column where it lies. Positions are never further apart than ids, so they fit | Decoding and encoding each block, which copies a huge value four times. Only a block that loses rows to a later link goes that way |
| How are the spans of ids known? | By a first reading, as before, but of four files at once | Listing them in the manifest, which would grow with the table's loads |
| Several connections? | No. Four threads share one `COPY`, since positions make the blocks' order irrelevant | A restore would no longer be one transaction |
| What if a view's column has another type by now? | The gateway prints the value, and parses that as the new type | Refusing it. A backup of text had this for nothing |
| May a chain mix text and blocks? | No. Such a table is written whole | Two formats in one `COPY`. No release has written a chain of text |

Objects in a block have the binary form that segments store, so every type that can be stored comes back. A raster is checked, since it stays bytes.
A backup of release 0.4 was restored, backed up as blocks and restored again. Both times a join's `COPY TO` had the bytes that release 0.4 gave. Release 0.4 refuses the new format by its number.

## Measured

`bench/exports` ran release 0.4 and 90a4e2b3 by turns, with 4 million sightings and seed 40711. **Three workers and all else shared two cores** of a busy machine, and neither build had an ahead-of-time cache.
So this compares CPU, and hides what runs in parallel. The floors are for six cores. Each figure is the second pass of a round. The sums of the restored, loaded and saved rows were equal.

| | release 0.4, s | now | by the medians | floor | CPU, s: release 0.4 | now |
|---|---|---|--:|--:|--:|--:|
| a backup | 7.3, 4.7, 6.0 | 3.4, 5.3, 4.2 | 1.4 |  | 10.8 | 7.0 |
| a restore | 14.2, 11.1, 11.2 | 7.2, 7.5, 6.3 | 1.6 | 4 | 17.1 | 9.4 |
| a late load of 4 million rows | 6.6, 5.3, 5.3 | 3.2, 4.4, 3.9 | 1.4 |  | 8.2 | 6.0 |
| `COPY TO` of the join | 12.8, 9.9, 11.2 | 6.3, 5.4, 6.4 | 1.8 | 6 | 18.1 | 11.3 |
| saving it | 9.3, 8.5, 9.9 | 5.2, 5.2, 6.1 | 1.8 | 4 | 18.0 | 9.8 |
| `query --files` | 15.4, 15.2, 15.9 | 5.4, 5.3, 5.8 | 2.9 | 7 | 28.7 | 10.1 |

**No floor is met here.** The backup takes 103 MiB, where it took 119.

## What stands in the way

Restoring 10.2 million rows cost the gateway 7.3 s of CPU in a profile, and the client 3.9. These phases follow one another:

- The client's JVM starts and logs in, which takes 0.9 s. It then reads every file for its checksum, and again for its ids. Those two could be one reading.
- The session's thread keys and buffers all rows, for 1.6 s. That is the limit of one connection, at about 6 million rows a second, or eleven minutes for the agency.
- Nothing is sent to the workers before the last row, and then one thread merges each region.
