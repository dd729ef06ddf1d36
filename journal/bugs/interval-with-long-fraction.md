# An interval's number was cut in two

**Shown by** `interval-with-long-fraction`: a third of an hour was 11 hours. `interval-from-other-text`: `10-20 minutes` and `2020-02-29` were
accepted.

**Found by** the review of 2ac506ec.

**Cause** A number ended after 19 digits, a term needed nothing after it, and any number without a unit counted as days.

**Fix** `IntervalText` takes all of a number's digits, lets no term begin inside a number or a date, and takes a bare number for days only before
hours.

**Test** The transcript `clocks.sql`, and `TranscriptsTest.aRangeOfNumbersIsNoInterval`.

**Cost** None known. Text that PostgreSQL rejects, and that was loaded as something else, now fails with 22007.

**Attacked.** Of 5,000 random texts, those with a fraction of a month or a week were off by up to 43 ms, so `(1 / 7.0 || ' months')::interval` was wrong: the fraction was rounded as in multiplication. That is mended, with a case in `clocks.sql`.
