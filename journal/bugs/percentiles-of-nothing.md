# Percentiles of no values, and by a fraction that is not the group's

**Shown by** No case; found beside PostgreSQL, the last by the author and the others by someone not recorded.

| what was seen | **Cause** | **Fix** |
|---|---|---|
| `percentile_cont(ARRAY[0.25, 0.5])` of no values was `{NULL,NULL}`, and not NULL | it is rewritten as an array of percentiles | only if the values' count is positive |
| `percentile_cont(k / 4.0) ... GROUP BY ROLLUP (k)` had a value in the total, where `k` is NULL | the fraction is read from the rows | refused (0A000) |
| the same with no `GROUP BY` took some row's `k` | likewise | 42803, as in PostgreSQL |

**Test** The percentiles at the end of the transcript `grouping`, and `TranscriptsTest.refusesWhatItMightAnswerOtherwise`.

**Cost** That refusal, and one more count in each group. Time was not measured.

**Attacked.** The tester of the fixes found that a key which is a subquery's constant escaped the refusal, and that `k` was refused beside `ROLLUP (k + 1)`. The check now looks for the keys themselves in the fraction.
