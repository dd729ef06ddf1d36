# The retry of an earlier build's copy of a union fails (open)

**Shown by** `retry-of-a-union-copy-fails-after-upgrade`: 2ac506ec commits a labelled `DROP TABLE IF EXISTS u; CREATE TABLE u AS ... UNION ALL ...`. Sent again after the upgrade, it gets 55000. Nothing is lost.
Found by the tester of [the fix](union-forgets-type-modifiers.md) that caused it.

**Cause.** `StoredEffects` demands the stored table's definition, and the retry's columns have modifiers that the stored ones lack.

**Fix.** None was tried. The comparison could allow a stored column without modifiers. The fix that caused it stays, since the old bug stored wrong values and this one gives an error.

**Test.** None yet: it needs a stored directory of an earlier build with such a load.
