# An IN list with an outer column was an internal error

**Shown by** `in-list-with-outer-column`: XX000, with "bitIndex < 0".

**Found by** the review of 2ac506ec.

**Cause** `SpecialForms.in` gathered a choice's columns in a bit set, and those of an enclosing query have negative numbers.

**Fix** It only asks whether the choice reads any column.

**Test** The transcript `scopes.sql`.

**Cost** None.

**Attacked.** Outer columns in rows, arrays, `CASE`, `FILTER`, windows, laterals, aggregates and an `UPDATE` gave PostgreSQL's answers.
