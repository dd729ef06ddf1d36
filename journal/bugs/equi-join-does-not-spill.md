# Equi-joins failed in place of spilling

**Shown by** `equi-join-does-not-spill`: three forms of a self-join of 1.5 million rows gave 53200.

**Found by** the review of 2ac506ec.

**Cause.** Right rows with a NULL key all hashed to one partition, which could not be divided. And a side that cannot be partitioned was broadcast whole, whatever its size: one that ends at the gateway (sorted, limited, generated), or either side of a join that depends on chance. Gateway and workers each had to hold it.

**Fix.** A join that spills leaves NULL keys out, or keeps them apart if it must show them unmatched. An equi-join's broadcast goes in pieces, which a worker fetches one at a time and spills. A side that is too large for the gateway's memory is dropped unseen and run again, into a join at the gateway, which spills. Any later exchange that finds more rows at the gateway than it can keep for a lost file stays there too.

**Test.** `SpillingJoinsTest`, and `ExchangesTest.aSideAtTheGatewayThatIsLargerThanMemoryIsJoinedThere`.

**Cost.** One more pass over the keys of a join that spills. A broadcast of over 4 MiB takes a request for each piece. A join at the gateway uses one core and needs both sides on its disk, so for a very large left side it is slow, or fails with 53100; saving the other side as a table first avoids that. Not measured.

**Attacked.** The NULL keys were tried by someone who did not write that part, in full, semi, anti and correlated joins and with two keys, on workers of 192 MiB and under a `memory_limit` of 48MB. Nothing broke.
Another ran 32 joins and writes with sorted, limited, generated and random sides beside PostGIS, under a `memory_limit` of 24MB, and killed a worker during or just after four. No answer differed, though PostGIS timed out on two.
A `NOT IN` of two columns, which has no plain equality, got 53200.
