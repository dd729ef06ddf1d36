# Padding was kept where PostgreSQL drops it

**Shown by** `small-value-differences`: `concat_ws` kept the padding of a `char(n)` separator, and `nullif` of a `char(n)` and a text stayed padded.
Its -0 is in [another file](group-shows-a-value-of-another-group.md).

**Found by** the review of 2ac506ec.

**Cause** The separator was printed like the values, and `nullif` always kept the type `char(n)`.

**Fix** Both are converted to text, as PostgreSQL's signatures have it.

**Test** The transcript `spellings.sql`.

**Cost** None.

**Attacked.** Of 26 other uses of a `char(n)`, `format` kept the padding of its format. That is mended, with a case in `spellings.sql`.
