# Leads on rights and on SQL

| lead | outcome |
|---|---|
| A restore gives back a revoked group. | [Mended](bugs/restore-gives-back-a-revoked-group.md). |
| A held cursor outlives the loss of a policy's group. | [Mended](bugs/revoke-spares-open-cursors.md). |
| `system.append` reads an audited table without a record. | Mended; `SmallRightsTest` has it. |
| A policy's function is replaced by a query. | The replacement is refused. |
| `currval` after a `REVOKE`, `REASSIGN OWNED` without `INHERIT`, and defaults that fill a schema. | [Mended](bugs/further-gaps-in-rights.md). |
| Views of `system.audit` and `system.definitions`, and a table `public.pg_roles`. | [Mended](bugs/system-tables-in-stored-sql.md). |
| A temporary view reads as a namesake of its dropped owner. | It [passes to its session's user](bugs/temporary-grant-blocks-drop-user.md). |
| An open `GRANT` goes to a new user of the same name. | [Mended](bugs/grant-goes-to-a-namesake.md). |
| A gateway beside a lagging coordinator misses a `REVOKE`. | [A pause is mended](bugs/revoke-is-missed-after-a-coordinators-pause.md). A cut link was not tried. |
| A restored table's sequence lacks its grants. | [Its cause is mended](bugs/undropped-table-loses-its-sequences.md). It was not tried again. |
| Temporary tables can fill the disks, and so end the history. | They [no longer end it](bugs/temporary-table-ends-all-history.md). They can still fill the disks, as in PostgreSQL. |
| A `REVOKE` on a table does not stop a running query. | Nor does it in PostgreSQL, but it is [mended](bugs/revoke-spares-running-queries.md). |
| An export that is loaded again keeps the order of places. | [Mended](bugs/copied-out-rows-follow-hidden-places.md), but for `query --files`. |
| `PARTITION BY geom` stores rows by their places. | [Mended](bugs/partitions-follow-hidden-places.md). |
| `UPDATE ... FROM` picks its partner by its place. | [Mended](bugs/limit-in-an-update-follows-places.md). |
| `CREATE POLICY` accepts a function whose body is a query, and its readers get 0A000. | It stays, as the manual says of such bodies. A refusal would be worse: `psql` goes on with a dump, so a lost restrictive policy would show its hidden rows. |
| A materialised view without rows gives 55000 before 42501. | Mended; `SmallRightsTest.testLackOfARightComesBeforeAViewsLackOfRows` failed without the fix. |
| A loader renames a table like a staging table. | [Mended](bugs/staging-name-erases-the-past.md). |
| A missing table is named `pg_search_path.t`. | It no longer is. |
| `pg_restore --clean`, subscripts of `jsonb`, `\dconfig`, and the keys of `ST_AsMVT`. | [Mended](bugs/more-small-sql-differences.md). |
