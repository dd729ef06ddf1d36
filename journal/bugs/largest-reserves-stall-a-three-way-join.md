# The largest reserves stalled a three-way join

**Found by** an independent test of clients.

**How it showed.** Three giants that a `LIMIT` chose were joined with 810,000 points and 256 squares. That failed with 53200, since a broadcast needed 6,555 MiB.

**Cause.** A broadcast branch was charged for the rows of its first relation, which were three, though it had joined the points. The first guess had been that computed giants cost nothing.

**Fix.** A branch is taken to have as many rows as the largest relation that it has joined. The case now takes 4 s.

**Test.** `RepeatedGiantsTest.testGiantsChosenByALimitAreNotExchangedWithEachOfTheirPoints` found that exchange in the plan without the fix.

**Cost.** Other joins with a broadcast branch may get another order. They were not timed.
