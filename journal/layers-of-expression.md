# The layers of `expression` and `data`

**Problem.** 60 files of `expression` formed one cycle, as did 14 of `crs` and 12 of `data`. In
`expression`, an evaluator could compile, the registry listed its own contents, and families of
spatial functions borrowed each other's routines.

**Chosen.** `ir` < `eval` < `function` < the families < `expression`, where `BuiltinFunctions` is
the one list of families. The largest cycles left are the sealed `Vector` (6 files) and the regular
expressions' parser (4).

- `Casts` lies in `function`, not at the top with the rest of typing. Overload resolution asks it
  what is implicit, and text, time, JSON and spatial functions call it. Passing it in would have
  given each of them a parameter with only one possible value.
- A geometry casts to JSON, so the GeoJSON writer lies below the casts, in `data.format`. It is
  handed the look-up of an SRID's authority, since `crs` comes after `data`.
- `ValueOrder` compares shapes by their binary format, so it follows `data.format`, in `data.order`.
- The families are a list in code, not found by `ServiceLoader`: a reader can follow a list. A
  family's static initialiser must not build an expression, since the registry is not yet there.
