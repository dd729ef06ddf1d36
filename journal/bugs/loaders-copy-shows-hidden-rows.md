# A loader's copy from history showed his hidden rows to all loaders

**Found by** an independent test of rights, by reading.

**How it showed.** A loader owned a table with row security, and called `system.restore_table` with a new name. Every other loader could read the whole copy.

**Cause.** What a loader creates belongs to the role `loader`. The copy had row security, but that does not bind its owner.

**Fix.** Such a copy gets the owner of its source.

**Test.** `RestoredCopyTest`. Without the fix the other loader read the eagle.

**Cost.** None that is known.
