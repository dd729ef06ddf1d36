# Other gateways listed an open load late

**Found by** an audit of changed tests, one of which had been made to wait for the listing.

**How it showed.** For a second or two, `system.loads` showed a small open load only at its own gateway.

**Cause.** Such a load is stored in the catalog only once it has lasted that long.

**Fix.** A query of `system.loads` first asks the other gateways for the loads that they have not stored. Storing each at once would cost a feed two writes to the catalog for every load.

**Test.** `LoadLabelsTest.testSystemLoadsHasOneRowForLabel` no longer waits, and failed so without the fix.

**Cost.** That query calls every gateway, and waits up to 2 s for a silent one.
