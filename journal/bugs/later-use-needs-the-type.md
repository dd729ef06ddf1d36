# A later use of a parameter failed for want of its type

**Shown by** No case. With an untyped `$1`, `t >= $1 AND t < $1 + interval '1 day'` failed with 42883, and `x < $1 AND x > -$1` with 42725.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** While types are inferred, every use is untyped. PostgreSQL gives the later ones the type of the first.

**Fix** If a call cannot be resolved and some types have been inferred, the statement is described again, and the uses after the one that gave a type have it. `BETWEEN` looks at its lower bound before its upper one.

**Test** `MessageOrderTest.aUseThatNeedsATypeHasThatOfAnEarlierOne`.

**Cost** Such a statement is planned once more for each parameter that needs it. Not measured.

**Attacked.** Someone who did not write the fix sent 62 statements with untyped parameters, most of them used twice, with and without Describe. Each that both systems answered had PostgreSQL's rows.
