# Finding a row by its id

**Problem.** Segments are ordered by place, so `WHERE id = 7` read the whole column on every worker: 1.8 ms for a million integers, and 120 ms for a million texts.
[Peak](peak.md) corrects 20 rows a second by id, in a table with no key. Checking a new key was the same scan, which made a transaction of single
`INSERT`s [2.5 to 5 times slower](keys-and-conflicts.md) than when keys were checked only at the commit.

## Options

Only the last was built. The others' figures are calculated, for 30 million rows and a value that is absent.

| option | bytes a row | cache misses | rows tested in vain | |
|---|--:|--:|--:|---|
| an exact index in the segment's file | 12 or more | about 25 | 0 | It changes the stored format, costs every load, and must be declared |
| the ordered copies of [packed filters](packed-filters.md) | 6 | 29,000 | 0 | They are by block, and serve no text |
| a Bloom filter for each block of 4,096 rows | 2 | 7,300 | 150,000 | |
| the same filters, bit-sliced over 64 blocks | 2 | 800 | 15,000 | This was our first plan |
| **a quotient filter whose entries name a zone of 512 rows** | 2.2 | 90 | 900 | `KeyIndex` |

An index covers one column in a chunk of 2²⁰ rows, and lives in the `DerivedDataCache`, which bounds it. It only narrows the scan: the filter still tests each row that is left,
so a hash collision, an eviction or a deleted row cannot change an answer.

**Which columns get one** is decided by use, with the ski-rental rule. A chunk is indexed after two to five searches by `=`, `IN`, `= ANY` or an `OR` of those, if a sample of 256 rows has at most
four repeats. So a species or a date gets none, and a worker indexes only the chunks that it is asked about.

**Joins with a few constant rows** become an `IN` list on the table (`JoinedValuesFilter`). That one rule serves key checks, upserts, `MERGE` and `UPDATE ... FROM (VALUES ...)`.

**A transaction of many inserts** would still pay a round trip for each. So once its probes have cost as much as reading the keys, the gateway reads up to 2²⁴ of them into a Bloom filter
of two bytes a key. One statement in 200 then asks the workers.

## Figures

Three workers held 3 million rows, and each read a million. All nodes and the psycopg client shared four cores with a compiler, so wall times are rough. The builds ran one after another,
not by turns. Each cell has three rounds, of which the first is cold and builds the indexes.

| ms of a worker's CPU for a statement | cab2c210 | d9f37060 | with the index |
|---|---|---|---|
| an id below all bounds (the cost of any task) | 6.9, 2.8, 2.0 | 6.1, 2.7, 1.9 | 3.9, 2.4, 2.0 |
| an integer id | 5.3, 5.2, 5.1 | 4.0, 3.7, 3.7 | 3.0, 2.2, 1.9 |
| a text id | 189, 179, 171 | 135, 127, 122 | 19, 1.9, 1.9 |
| one of 3,000 `INSERT`s with scattered keys, rolled back | 0.01, 0.00, 0.01 | 3.1, 2.4, 2.0 | 0.22, 0.18, 0.22 |
| the same, in ms at the client | 1.7, 1.3, 1.0 | 6.4, 4.9, 4.0 | 2.2, 1.7, 1.5 |

A search now costs no more than a task that reads nothing. cab2c210 checked keys only at the commit, for about 0.13 ms more a statement, which these runs leave out.
The index and the gateway's filter were not timed apart.

**Wrong guesses.** We expected a UUID to be stored as two longs, and it is a string. And a `char(n)` is cast to text before it is compared, so it got no index until a test asked for one.
All strings now hash without their trailing spaces.
