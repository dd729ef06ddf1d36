# Suspicions of the review, settled

## Storage, backups and files

- An append can lose 300 races for the catalog: true by reading, and not seen. It then fails with 40001 and stores nothing.
- Describe runs an `INSERT ... RETURNING`: it did, and is [mended](bugs/protocol-confirms-writes-that-it-did-not-make.md).
- A load that fails in parsing leaves its label to the next: it did, and is [mended](bugs/label-outlives-a-failed-load.md).
- Loads use up the quota of definitions: they did, and that is [mended](bugs/loads-use-up-the-definition-quota.md).
- Shards that lacked rows had separate snapshots. By reading, `backup` and `query --files` share one, and `backup` counts its rows.
- A text of 140 MiB that `COPY TO` cannot send: not tried. By reading, `backup` then fails aloud, and a restore needs a gateway whose heap is four times the longest line.
- A bad block in every replica, with five workers: five tables of points, polygons, giants, tombstones and no shapes came back from four rounds of flipped bits and zeroed pages in every file.
- Tables of earlier releases: 46 tables and views with extreme values and odd definitions, made by the real b587c5f and 2ac506ec, were upgraded, and restored from backups of before and after. No stored value changed. From 0.1's backup, two views had this release's types.
- Not tried: a real loss of power, `load --machines`, and upgrades of large directories.
