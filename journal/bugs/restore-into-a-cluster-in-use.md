# Five faults of restores into a cluster that had gone on

**Found by** an independent test of the operator's tools, and by reading.

| how it showed | cause | fix |
|---|---|---|
| `restore --snapshot` gave a dropped administrator his login back. | It created every missing user. | In a cluster that has tables, they come back with `NOLOGIN`, and are named. |
| A restore failed because a function was still there. | Any taken name was an error. | A function with the same text and owner stays as it is. |
| `restore --table nests` also made a stranger's `ann.nests()`. | The search for calls took `CREATE TABLE nests (` for one. | It passes over tables, and needs the function's schema too. |
| A snapshot's sequence gave numbers again after a later `setval`. | The dump saved today's position. | It saves the furthest since the snapshot. |
| So did one that release 0.3 had saved after its table was dropped. | That backup has the sequence as unused. | `UnusedSequences` moves such a sequence past its column. |

**Test.** `RestoreBesideOthersTest`. Without the fixes, the tests of all but the third failed as the table says. That one was not run without its fix.

**Cost.** One query for each table of a restored snapshot.
