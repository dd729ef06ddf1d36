# A refresh stored what only an administrator sees

**Found by** an independent test of rights.

**How it showed.** A loader replaced a view under an administrator's materialised view by one `WITH (security_invoker)` that read a protected table. After a refresh he read all its rows.

**Cause.** A refresh runs as the materialised view's owner, as in PostgreSQL. But here a loader may replace another's view, refresh, and read the result, none of which PostgreSQL allows without a grant. Two more ways led to the same leak: a policy that asks for `current_user`, and the counts in `pg_class`.

**Fix.** In a refresh, a table under an invoker's view must also be readable, under the same policies, by the owner of each view that leads to it. A policy may not ask who is reading if another role has written a part of the query and can read the result. The catalogs hide what they would hide from any of the authors. Authors who have all the owner's rights do not count.

Forbidding the replacement lost, because a view of the role `loader` needs no takeover. Reading such a view as its author lost too: it would silently store other rows than `CREATE MATERIALIZED VIEW` did, and lend the author's rights to the owner.

**Test.** The `aRefresh` tests of `BorrowedRightsTest`. Without the fix, both refreshes that must be refused succeeded, and the hidden count was stored.

**Cost.** Such a refresh fails with 42501 until the materialised view's owner takes over the views under it.
