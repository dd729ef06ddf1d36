# One UPDATE made a join run on the whole map

**Found by** an independent test of the new barrier, before any release had it.

**How it showed.** A role with only grants joined a million points to themselves within one zone, with `a.id <> b.id + 1`. After one `UPDATE` that took 4.4 s in place of 0.04.

**Cause.** Removed rows now count as hidden for such a role, so the edge with that condition first ran alone. It lay within a side, and so ran without the zone. Release 0.5 did the same under a policy.

**Fix.** Beside hidden rows, the trunk follows such an edge after all others. The last edge meets only true matches, and so needs no first run.

**Test.** `HiddenValuesTest.testJoinBesideHiddenRowsIsNotRunWhole` ran into its limit without the fix.

**Cost.** Such an edge is not factorised. A condition on one table still scans that table once.
