# The count of hidden rows set a search's radius

**Found by** a reading of `NearestRows`, and not shown on a running system.

**How it showed.** A failing condition tells whether a visible row lies within the first radius of a nearest search, and that radius is computed from the table's count.

**Cause.** `Concealment` hid places and statistics, but left the count exact.

**Fix.** The optimiser is given the count of a concealed table as a power of two.

**Test.** `ConcealmentTest.testCountOfAConcealedTableIsOnlyRough` failed without the fix.

**Cost.** Estimates for such a table are off by up to a half. Its order of magnitude can still be measured.
