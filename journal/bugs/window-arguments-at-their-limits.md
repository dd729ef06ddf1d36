# Two windows mistook an extreme argument

**Shown by** No case: `ntile` of NULL in a partition's first row made all of it NULL, and a `RANGE` offset of 9223372036854775807 gave NULL keys the
wrong frame.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** `ntile` read only the first row. That number also stands for UNBOUNDED.

**Fix** `ntile` begins at the first row with a value, as in PostgreSQL. As a start the number is an offset; as an end it is refused.

**Test** The transcript `scopes.sql`, and `TranscriptsTest.refusesWhatItMightAnswerOtherwise`.

**Cost** None.

**Attacked.** The greatest offsets in `ROWS`, `GROUPS` and `RANGE`, in both directions, and NULL or extreme arguments of `ntile`, `lag` and `nth_value`, gave PostgreSQL's answers.
