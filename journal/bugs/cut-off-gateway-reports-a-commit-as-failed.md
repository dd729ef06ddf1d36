# A gateway that was cut off reported a stored commit as failed

**Found by** an independent test of commits under cut links.

**How it showed.** An open block committed its `TRUNCATE` at a gateway without workers, and psycopg and asyncpg raised 58000. At a gateway that was stopping, a pipeline raised an error for nine stored inserts.

**Cause.** `ProtocolHandler` refused the first message after any `ReadyForQuery`. Drivers send a further Sync or a pool's reset inside the call that commits.
A stop, a termination, a lost login and an idle timeout each sent a fatal error into the same gap.

**Fix.** [An error answers only work](../errors-answer-work.md), which also gives the cost and the limits.

**Test.** `CommitBesideRefusalTest` stops psycopg, asyncpg and JDBC between their commit and their last message, directly and behind PgBouncer, and then begins each of six refusals.
It also sends seeded random resets to a gateway that is cut off. All seven failed without the fix.
