# One untyped parameter had two types

**Shown by** `one-parameter-gets-two-types`: `VALUES ($1::timestamptz, $1)` stored two instants, five hours apart.

**Cause.** Unless the statement was described, the value went in as a literal, which each use read in its own way.

**Fix.** The types are inferred whenever a parameter occurs twice.

**Test.** `MessageOrderTest.anUntypedParameterHasOneTypeWhereverItIsUsed`.

**Cost.** Such a statement is planned once more. Not measured.
