# A Shapefile's long numbers went through a double

**Shown by** the case `shapefile-numbers-get-other-digits`: 110101001001000123.00 was stored with 128 at its end.

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** `ExactValues.widened` took every field of the type double for a binary float. A `.dbf` holds decimal text.

**Fix.** It spells out only a text that is a float's shortest form.

**Test.** `ExactValuesTest`, which failed without the fix.

**Cost.** None.
