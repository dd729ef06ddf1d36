# NOSUPERUSER left an administrator

**Shown by** `nosuperuser-is-ignored`: after `ALTER USER ann NOSUPERUSER`, ann made another administrator.

**Found by** the review of 2ac506ec.

**Cause.** The grammar skipped the option as true of every user.

**Fix.** `NOSUPERUSER` revokes `administrator`. A statement that would leave an administrator with `NOSUPERUSER` or `NOCREATEROLE` is refused (0A000).

**Test.** `UsersTest.noSuperuserDemotesAnAdministrator`.

**Cost.** `CREATE USER ... NOSUPERUSER IN ROLE administrator` fails; grant the role afterwards.

**Attacked.** Someone who did not write the fix tried the options as a user without a role, a reader and a loader, and demoted an administrator who had an open `CREATE USER`: all of it was refused.
