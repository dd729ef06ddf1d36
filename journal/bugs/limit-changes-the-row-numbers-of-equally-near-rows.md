# A LIMIT changed the row numbers of equally near rows

**Found by** an independent test of answers.

**How it showed.** A lateral subquery numbered its rows by distance, and was sorted by distance and year with `LIMIT 2`. Its rows had the numbers 1 and 2, where PostGIS gives 4 and 5.

**Cause.** `WindowedLimit` moved the limit below the window whenever the sort began with the order of the window. That is right for ranks, but `row_number()` also counts the peers before a row.

**Fix.** The limit moves only if the two orders also break their ties alike. Otherwise the window gets all rows that are as near as the last.

**Cost.** The first fix searched three times, by distinct places, and was 10 to 35 times slower than the wrong answer. The search now keeps the ties itself (`NearestCount`), since its candidates have always included them.
For 20,000 points and 60,000 polygons on one worker, these are the seconds of the runs after the first. Each build ran once, on its own random rows.

| | 128b8ce3, wrong | three searches | with ties |
|---|--:|--:|--:|
| `JOIN LATERAL` | 0.29, 0.38, 0.23 | 3.93, 3.04, 3.01 | 0.42, 0.48, 0.50 |
| `LEFT JOIN LATERAL` | 1.42 | 3.20 | 1.83 |

Numbering the rows inside the search lost, since it needs a second order and a further column. So all rows of a pile at the last distance pass through the window, and count against the query's memory.

**Test.** The last entry of the transcript `order.sql` failed without the fix. `TwoReadingsTest.testLimitKeepsTheNumbersOfEquallyNearRows` adds NULLs and left joins, and checks that the plan searches once. A third of the nearest joins in `RandomJoinsTest` keep their ties.
