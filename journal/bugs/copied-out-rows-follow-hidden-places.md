# A dump listed rows by their places

**Found by** an independent test of rights.

**How it showed.** After a dump was restored, the order of a blurring view told where a rare nest lies. A file of the `query` command had the same order.

**Cause.** `COPY TO` sent rows as they are stored, and the next load numbered them so.

**Fix.** `COPY TO` is planned like a query whose rows are stored. So is any query under `geoquilt.keep_row_order`, which the `query` command sets for every format that can be loaded.
Sparing tables from which nothing is hidden yet lost, since the copy may be blurred later.

**Test.** `HiddenOrderTest.testRowsThatMayBeLoadedAgainAreSentAsTheyWereLoaded` failed without the fix.

**Cost.** Such an export is sorted before its first row is sent, and needs scratch space if it is large. Its rows no longer come with their neighbours on the map.
For 1.5 million points on three workers and three cores of a busy machine, three runs of `COPY TO` took 6.9, 3.5 and 3.5 s, and in release 0.3 4.0, 1.3 and 1.4 s.
In one run of `bench isolation abuse` at scale 0.0001 on heaps of 1 GiB, 100 such copies of a large join at once got no row within 10 s, and 17 of them failed with 53200. As shards, which stream, all had a row within 7 s. Another user's short join took 0.04 s beside the first and 0.03 s beside the second.

**Left.** A plain `SELECT` still gives rows by place, since sorting every result would end streaming. So do the shards of `query --files`, which are ranges of the map.
`HiddenOrderTest.testShardsAreSentAsTheyWereLoaded` is expected to fail as `shards-follow-hidden-places`. [No small fix is sound](../order-of-shards.md).
