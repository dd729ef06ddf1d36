# One untyped parameter had two types

**Shown by** `one-parameter-gets-two-types`: `VALUES ($1::timestamptz, $1)` stored two instants, five hours apart.

**Found by** the review of 2ac506ec.

**Cause.** Unless the statement was described, the value went in as a literal, which each use read in its own way.

**Fix.** The types are inferred whenever a parameter occurs twice, unless the statement can be planned only with its values, as with `current_setting($1)`.

**Test.** `MessageOrderTest.anUntypedParameterHasOneTypeWhereverItIsUsed`.

**Cost.** Such a statement is planned once more. Not measured.

**Attacked.** Someone who did not write the fix compared about 300 statements, with and without Describe: [the wrong use could give the type](parameter-takes-the-type-of-a-later-use.md).
