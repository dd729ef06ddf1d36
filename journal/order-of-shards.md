# The shards of an export followed hidden places

This page says why no small fix of `shards-follow-hidden-places` was sound, and what a new design of exports had to do. [That design](exports-by-ranges.md) has since closed it.

## The problem

A row's number is its position in its load, and a view that blurs places gives rows by their numbers. `COPY TO` and `query -o` therefore [sort rows into the order of loading](bugs/copied-out-rows-follow-hidden-places.md).
`query --files` and a plain `SELECT` do not. A table that is loaded from their output has numbers that follow the map, and a view that blurs it later gives that away.

It leaks in two ways. Within a file, rows come by tile and along the tile's curve. And **which file has a row** tells its place too, since a shard is a range of the map.
Of 1.5 million random points between 0 and 60 degrees east, the first of four files had only those west of 24 degrees, and the third only those east of 36. A load numbers the files one after another.

## Small fixes, and why each lost

| | |
|---|---|
| Sort each shard by row id | It passes `HiddenOrderTest.testShardsAreSentAsTheyWereLoaded`, which has one shard, and leaves the second leak. It would only hide the bug from its test. |
| Sort the whole result, and deal one stream into N files | It is sound, but all rows pass one gateway, and `--files` exists to avoid that. It would also inherit `sorted-copy-runs-out-of-memory`. The figures are below. |
| Divide by row id instead of by place | Every shard would scan every tile and probe every index. Backups use shards too. |
| Sort only the tables from which something is hidden | The copy may be blurred later. A role that sees concealed rows already gets undivided results. |
| Shuffle rows in `load` | A table's rows come as they were loaded, and tracks depend on that. |

Those 1.5 million points went to GeoParquet from two workers on a busy machine, three times by turns. One sorted file took 14.8, 9.7 and 7.8 s. `--files 4` took 5.2, 5.9 and 4.0 s, and with release 0.4's command 5.3, 4.5 and 4.9 s.
The sorted export also encodes on one thread, so these times only bound the cost of the second option from above.

## What the new design must do

1. Neither a row's file nor its position there may depend on a place. The files, read in the order of their names, must give the order of `COPY TO`. So file K has the K-th range of that order.
2. Compute the result once, where its rows lie, and exchange it by ranges of the order's key, which is the source rows' ids. Each file is then a merge of sorted runs, in bounded memory. `CREATE TABLE AS` needs the same key.
3. Choose the ranges from the ids alone. Bounds that come from tiles' weights, or from a sample of each tile, would depend on the layout.
4. Keep `geoquilt.result_shard` by place for backups, which store each row's id and so restore the order. Under `geoquilt.keep_row_order`, a shard must be a range of the order. Today `StatementContext` ignores that setting for a shard.
5. Replace the test with one of several shards and tiles. It should export two tables that differ only in their places, and demand the same ids in the same files and order.

A plain `SELECT` promises no order, as in PostgreSQL, and sorting every result would end streaming. Once a merge by ids streams, measure what it costs there. Until then, a client that saves rows must set `geoquilt.keep_row_order`.

## The console's downloads

They came by place too, although they are files like those of `query -o`. They now set `geoquilt.keep_row_order`, and so wait for the same sort. `ConsoleTest.testDownloadDoesNotFollowPlaces` failed without that.
