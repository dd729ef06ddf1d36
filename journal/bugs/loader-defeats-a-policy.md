# A loader could destroy or get round a protected table

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** A loader whom a policy bound truncated or dropped the table. He could also add himself to the table of members that the policy read, or replace a view or function under it.

**Cause.** The role `loader` covered every relation, and only `ALTER TABLE` made an exception.

**Fix.** `LoaderLimits` names what the role does not cover: a table with row security, its indexes and its schema, what a policy reads, and the views under a view of such a table. Nor does it drop another's function. Only a policy of the relation's own owners counts, or any analyst could stop a feed by naming its table in a policy. The rows of tables that a mere view joins to a protected one stay open, since those are often the feeds' tables.

**Test.** `ProtectedObjectsTest.aLoaderCannotGetRoundAPolicy`. Without the fix, all nine attempts succeeded.

**Cost.** Loaders who keep such tables need a grant. A loader's write to another's table looks at that table's dependents.
