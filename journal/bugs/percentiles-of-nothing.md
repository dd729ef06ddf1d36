# Percentiles of no values, and by a fraction that is not the group's

**Shown by** No case; found beside PostgreSQL, the last by the author and the others by someone not recorded.

| what was seen | **Cause** | **Fix** |
|---|---|---|
| `percentile_cont(ARRAY[0.25, 0.5])` of no values was `{NULL,NULL}`, and not NULL | it is rewritten as an array of percentiles | only if the values' count is positive |
| `percentile_cont(k / 4.0) ... GROUP BY ROLLUP (k)` had a value in the total, where `k` is NULL | the fraction is read from the rows | refused (0A000) |
| the same with no `GROUP BY` took some row's `k` | likewise | 42803, as in PostgreSQL |

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Test** The percentiles at the end of the transcript `grouping`, and `TranscriptsTest.refusesWhatItMightAnswerOtherwise`.

**Cost** That refusal, and one more count in each group. Time was not measured.

**Attacked.** An independent test of the fixes found that a key which is a subquery's constant escaped the refusal, and that `k` was refused beside `ROLLUP (k + 1)`. The check now looks for the keys themselves in the fraction.

**Attacked** by an independent test, at 9db9cf50. About 35 percentiles with arrays, filters, empty groups and correlated fractions held, except that a subquery's constant as a rolled-up fraction still has a value in the total, and GROUP BY k, ROLLUP (k + 1) is needlessly refused ([what became of it](keyed-groups-are-not-rolled-up.md)).

**Attacked** by an independent test, at 49aeada9. Nine fractions made of rolled-up keys were tried; eight were right or refused, and `percentile_cont(p) ... ROLLUP (p::float8)` has a value in the total (`grouping-keys-that-are-spelt-twice`).
