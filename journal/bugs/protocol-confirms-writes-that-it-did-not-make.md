# The protocol confirmed writes that it did not make

**Shown by** `protocol-confirms-writes-that-it-did-not-make`: a described `INSERT ... RETURNING` wrote to a table that had been replaced, a second Execute repeated the tag,
and a NUL cut the `WHERE` off a `DELETE`.

**Found by** the review of 2ac506ec.

**Cause.** Describe started the statement, a portal did not know that it had been run, and the rest of a message was not looked at.

**Fix.** As in PostgreSQL: Describe only describes; a query takes its snapshot at Bind; a second Execute is 55000; bytes that are left over, and values too many, are 08P01;
a simple query ends the unnamed statement; Close closes a cursor.

**Test.** `MessageOrderTest`.

**Cost.** Describing the portal of an `INSERT ... RETURNING` may pin a snapshot. Not measured.

**Attacked.** Portals were bound and never executed, with `set_config`, `setval` and `pg_terminate_backend`, and were executed after their own and others' writes, after a timeout's span and forty at once. Nothing broke.
