# A key named one random output and got another

**Shown by** `second-of-two-equal-random-outputs`: `ORDER BY y` sorted by x, and two keys made 3 groups for 9. `DISTINCT ON` even drew its key apart
from the output that it named.

**Found by** the review of 2ac506ec.

**Cause** A name was replaced by its expression, which Calcite matches with the first equal output. A key of `DISTINCT ON` matched none.

**Fix** `SelectNames` wraps a volatile output that a key names, so that it equals that key and nothing else. The other way round, windows that share
`ORDER BY random()` each drew their own; now they share the key.

**Test** The transcript `draws.sql`.

**Cost** None.

**Attacked.** Equal random keys in `GROUP BY`, `DISTINCT`, `DISTINCT ON`, `ORDER BY` and named windows gave PostgreSQL's counts.
