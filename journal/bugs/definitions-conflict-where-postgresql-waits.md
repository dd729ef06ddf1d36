# Changes of grants, schemas and functions conflict instead of waiting (open)

**Found by** [PostgreSQL's isolation specs](../isolation-specs.md).

**How it shows.** A `GRANT` passes an open `ALTER TABLE`, whose commit then fails with 40001. In PostgreSQL the grant waits. Schemas and functions behave alike. Nothing is lost.

**Cause.** Only tables have locks, and [grants take none on purpose](../table-locks.md): a `REVOKE` must not wait for the user whom it is meant to stop.

**What was tried.** Nothing was built. A fix needs a further lock for each definition, which writers do not share.

**Test.** `LockWaitsTest.testGrantLetsAnOpenAlterationCommit` is expected to fail.
