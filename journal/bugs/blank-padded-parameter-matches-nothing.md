# A char(n) parameter was taken for text

**Shown by** `blank-padded-parameter-matches-nothing`: `'ab  '` as `Types.CHAR` matched no row of a `char(4)` column.

**Found by** the review of 2ac506ec.

**Cause.** Its OID was still mapped to `text`, from before there was such a type.

**Fix.** The mapping is gone.

**Test.** `MessageOrderTest.theBlanksThatPadAParameterMeanNothing`.

**Cost.** None.

**Attacked.** Parameters of six kinds of string, and arrays of three, gave PostgreSQL's answers in comparisons, patterns and inserts.
