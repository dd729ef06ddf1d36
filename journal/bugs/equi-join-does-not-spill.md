# Equi-joins failed in place of spilling

**Shown by** `equi-join-does-not-spill`: three forms of a self-join of 1.5 million rows gave 53200.

**Cause.** Right rows with a NULL key all hashed to one partition, which could not be divided. And a side that ends at the gateway, as a sorted one does, is broadcast whatever its size.

**Fix.** Only the first is mended: a join that spills leaves such rows out, or keeps them apart if it must show them unmatched. **The second is open**, and was not attempted: a large side at the gateway would have to be written to the workers in pieces.

**Test.** `SpillingJoinsTest`, in which the open forms are expected to fail.

**Cost.** One more pass over the keys of a join that spills.
