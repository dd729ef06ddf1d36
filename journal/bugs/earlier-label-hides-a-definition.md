# An earlier build's label hid another definition

**Shown by** `earlier-label-hides-a-definition`: under a label that 2ac506ec committed, an `ALTER TABLE` with another `USING`, or a load with one more default or `TRUNCATE`, was acknowledged and not carried out.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The words of definitions were never stored.

**Fix** `StoredEffects` acknowledges such a load only if its effects are there: the same definitions, the same values in a copy, and no rows left that the first attempt would have truncated. Otherwise it fails with 55000, "already committed".

**Test** `EarlierDefinitionsTest`, `EarlierLabelsTest`.

**Cost** The true retry of an earlier build's `USING n + 1` gets that error too. It leaves the same state as other first attempts do, so one of the two had to get the other's answer, and this one loses nothing. `faults/check --upgrade-from` would meet it if the upgrade's kill fell between such a commit and its answer.
