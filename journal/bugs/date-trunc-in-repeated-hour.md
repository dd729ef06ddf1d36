# date_trunc was an hour late when summer time ended

**Shown by** `date-trunc-in-repeated-hour`: 00:15Z in Berlin was cut to 01:00Z.

**Found by** the review of 2ac506ec.

**Cause** The wall clock was cut, and converted back by the later of its two offsets.

**Fix** Below a day the argument's offset is kept, as in PostgreSQL.

**Test** The transcript `clocks.sql`.

**Cost** None.

**Attacked.** Ten units, at 15 instants of which most lie beside a change of the clocks, drawn at random in 22 zones: no difference but that of [the zones' past](time-zones-before-1970.md).
