# A change picked rows by their places

**Found by** a review of [an earlier fix](groups-can-follow-hidden-places.md).

**How it showed.** `UPDATE t SET id = (SELECT id FROM nests LIMIT 1)` stored the nest that is first on the map. So it was with `OFFSET`, in a `DELETE`, an upsert and a `MERGE`, and with the partner that `UPDATE ... FROM` takes among several.

**Cause.** They took whichever rows arrived first. A first fix was [taken back](limit-in-a-change-reads-everything.md) because of its cost.

**Fix.** In a change, a `LIMIT` that reads a table with places picks in the order of loading, groups come by their first rows, and the first partner in that order wins. Unlike the first fix, it does not sort the changed rows, and other tables do not pay.
Sparing tables from which nothing is hidden yet lost: batch numbers that are assigned today still tell places when the table is blurred tomorrow.

**Test.** `HiddenOrderTest.testChangeDoesNotPickRowsByTheirPlaces`. Seven of its eight rows failed without the fix; `thinned` was rewritten afterwards.

**Cost.** Such a `LIMIT` scans its first table, whatever its count. Of 1.5 million points on three cores of a busy machine, ten deletes of 1,000 took 3.8, 2.3 and 2.3 s, and in release 0.3 1.8, 1.3 and 1.4 s. An `UPDATE ... FROM` of them all took as long as before.
