# date_trunc was an hour late when summer time ended

**Shown by** `date-trunc-in-repeated-hour`: 00:15Z in Berlin was cut to 01:00Z.

**Cause** The wall clock was cut, and converted back by the later of its two offsets.

**Fix** Below a day the argument's offset is kept, as in PostgreSQL.

**Test** The transcript `clocks.sql`.

**Cost** None.
