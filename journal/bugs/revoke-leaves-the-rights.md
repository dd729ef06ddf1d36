# Two statements about rights did nothing, and said nothing

**Shown by** an [attack](../second-attack.md): after `REVOKE reader` a loader still read, and after `DROP ROLE IF EXISTS reader` every reader did.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A role includes those below it. The three roles are no users, so `IF EXISTS` found none.

**Fix.** `REVOKE` warns and names the role that remains; PostgreSQL also succeeds, and scripts revoke one role after another. Dropping one of the three is refused (0A000).

**Test.** `UsersTest.aRoleThatStaysIsNotSaidToBeGone`.

**Cost.** None.
