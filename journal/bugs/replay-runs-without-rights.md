# A new gateway ran users' queries without their rights

**Found by** the listing of all code that plans without restriction.

**How it showed.** A gateway that joins a busy cluster replays recent queries. One that fails only on a hidden row failed in the replay, and `system.queries` shows a query's state to all readers. It was shown on `QueryReplay` alone, and not by a restart.

**Cause.** `NameEnvironment.rights` allows everything by default, and the replay kept that default.

**Fix.** It plans with the rights of the query's user, and leaves out audited tables. `UnrestrictedPlanningTest` lists, with a reason, each class that may still plan so. `StatementRightsTest` needs a sample for every kind of statement and procedure; it found no further gap.

**Test.** `QueryReplayTest` failed without the fix.

**Cost.** A query that needed `SET ROLE` is not replayed.
