# A call with named or omitted arguments ran another overload

**Found by** an independent test of the connectors, by reading `PositionalCalls`. No release had it.

**How it showed.** With `reach(metres float8)` and `reach(cells int)`, `reach(metres => 5)` ran the second. So did `pad(1)` for `pad(n int, width float8 DEFAULT 2)`, if a later schema of the search path had `pad(int, int)`.

**Cause.** The call was rewritten to positions for the function that its names fitted. The new call then chose by type among all functions with that many parameters, and the default's text took part in that choice.

**Fix.** Where several functions have that many parameters, a call is rewritten only if all of them fit it and it omits nothing. Otherwise it fails with 0A000.

**Option that lost.** Casting the arguments would serve the calls that fit exactly one function. It would be a third case, beside a refusal that the others still need.

**Test.** `SqlFunctionsTest.testNamedOrOmittedArgumentsNeverReachAnotherOverload`. It failed without the fix.

**Cost.** Some calls that happened to choose rightly are refused, such as `reach(cells => 5)`.
