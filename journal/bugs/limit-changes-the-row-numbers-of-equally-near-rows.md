# A LIMIT changed the row numbers of equally near rows

**Found by** an independent test of answers.

**How it showed.** A lateral subquery numbered its rows by distance, and was sorted by distance and year with `LIMIT 2`. Its rows had the numbers 1 and 2, where PostGIS gives 4 and 5.

**Cause.** `WindowedLimit` moved the limit below the window whenever the sort began with the order of the window. That is right for ranks, but `row_number()` also counts the peers before a row.

**Fix.** The limit moves only if the two orders also break their ties alike. Otherwise a nearest search finds the distance of the last row, and the window gets all rows within it.

**Cost.** That second plan searches three times, by distinct places. For 40,000 points and 60,000 polygons it took 21 s, where the wrong answer took 0.6; an independent test with 2,000 points measured 2.1 s in place of 0.13. Leaving the limit above the window would compare all pairs, which is still done if the outer query cannot run twice. A query that gives the window and the sort the same keys is as fast as before. A search that keeps all ties would close the gap, and was not built.

**Test.** The last entry of the transcript `order.sql` failed without the fix. `TwoReadingsTest.testLimitKeepsTheNumbersOfEquallyNearRows` adds NULLs and left joins, and checks that the plan still searches.
