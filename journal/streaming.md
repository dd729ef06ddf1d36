# Rows are handed on before their task ends

**Problem.** Exactly one complete attempt is used for each key, so no row left a gateway before its task had ended. A cursor that fetched 10 rows of a huge join
wrote 2.6 GB in 10 s and returned nothing, and held cursors filled a disk.

| option | |
|---|---|
| stream, and fail the query if that worker dies | not built: a crash may cost time, never an answer |
| skip as many rows of the next attempt as were delivered | not built: replicas have other segments and so another order, and a retry divides the keys anew |
| cut tasks into small key ranges | not built: one hot key can have any number of rows, and each task costs a millisecond |
| **keep what was delivered, and cancel it against the next attempts as a multiset** | `ResultStream`, `RowMultiset`. It needs only that a plan's rows depend on its keys alone (`Determinism.isRowWise`) |

Nothing is hashed unless an attempt is given up. The price is a scratch file of the rows that a client has read.

The same replay lets an idle cursor hold nothing on the workers: its attempts are ended, and run again at the next fetch. The wait before that is as long as
the query has run, as in ski rental, so a slow reader's patience doubles each time.

**Seen.** Of 100 cursors on a join of all sightings with the parcels within 0.1 degrees, opened at once, the first had its rows after 0.3 s and the last after 6.5 s.

## What an idle snapshot keeps

A node published one floor, and every version since was kept, with all its parts. So one idle transaction kept each intermediate result of every later merge.
Now a node lists the versions that it holds, as with hazard pointers, and a part that only other versions have is deleted. So are the catalog's own versions in between,
with the chunks that neither neighbour has. The first and the last of each layout stay, since a transaction may have sent its own rows by one of them.
